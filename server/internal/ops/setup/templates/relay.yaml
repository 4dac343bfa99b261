# /usr/share/relay/relay.yaml explains every setting.
name: {{printf "%q" .Name}}
addr: {{.Addr}}
link: {{.Link}}
store:
{{- range .Stores}}
  - {{index $.Hosts .}}
{{- end}}
{{- with .Grace}}
front:
  grace: {{.}}
{{- end}}
store-member:
  member:
{{- range .Stores}}
    - {{.}}={{index $.Hosts .}}
{{- end}}
