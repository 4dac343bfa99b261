import sys,os,json,subprocess,ctypes,struct,time,glob
k=dict(x.split('=') for x in open('/tmp/knobs').read().split())
lab=[d for d in os.listdir('/run/relay/lab') if d.startswith('tune-')][0]
st=json.loads(subprocess.check_output(['bin/relay','lab','status','--json','--name',lab]))
libc=ctypes.CDLL(None,use_errno=True)
ps={'relay':[],'tidewater':[],'echo':[]}
for n in st['nodes']:
    if n['role']=='gateway':
        for p in n['pids']: ps[open(f'/proc/{p}/comm').read().strip()].append(p)
for comm,key in(('relay','aslice'),('tidewater','wslice')):
    if key in k:
        for p in ps[comm]:
            for t in os.listdir(f'/proc/{p}/task'):
                a=struct.pack('IIQiIQQQ',48,0,0,0,0,int(k[key])*1000,0,0)
                if libc.syscall(314,int(t),a,0): print('refused',ctypes.get_errno()); sys.exit()
def snap(c):
    r=[0,0,0]
    for p in ps[c]:
        for f in glob.glob(f'/proc/{p}/task/*/schedstat'):
            for i,v in enumerate(open(f).read().split()): r[i]+=int(v)
    return r
while 'draining gw1' not in open('/tmp/tune.err').read(): time.sleep(.02)
a={c:snap(c) for c in('relay','tidewater')}; time.sleep(2)
for c in a:
    d=[y-x for x,y in zip(a[c],snap(c))]; print('  ',c,'run %.2fs wait %.2fs switches %d'%(d[0]/1e9,d[1]/1e9,d[2]))
