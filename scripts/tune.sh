#!/bin/bash
# tune.sh "knob=value ..." [bench flags]: one run of the bench, in three lines.
k=$1; shift; echo "$k" > /tmp/knobs; rm -f /tmp/phases /tmp/tune.err
bin/relay lab bench --name tune --round 5s --window 10s "$@" > /tmp/tune.out 2> /tmp/tune.err &
until grep -qs 'warming up' /tmp/tune.err || ! kill -0 $! 2>/dev/null; do sleep 0.3; done; rm -f /tmp/phases
python3 scripts/sched.py; wait
echo "== $k $*"
awk '/^method/{printf "%ss ",$3} /^(moved|unmoved)/{printf "| %s %s/%s/%s ",$1,$4,$6,$8; getline; printf "(ctl %s/%s) ",$3,$5} /machine/{c=c $3"/"$4" cores "} /^peak/{c=c $4" MB "} /^pace/{c=c $6" rto"} /VIOL/{print} END{print c}' /tmp/tune.out
python3 -c "
r=[list(map(int,l.split())) for l in open('/tmp/phases')]
q=lambda i,p:sorted(x[i] for x in r)[int(len(r)*p)]
print('   n',len(r),'size',q(0,.5),*[f'{n} {q(i,.5)/1000:.1f}/{q(i,.9)/1000:.1f}' for i,n in ((1,'yield'),(2,'dump'),(3,'vote'),(4,'frozen'))],'stayed',sum(x[5] for x in r))"
