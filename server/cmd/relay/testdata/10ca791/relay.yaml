# Written by 'relay setup'.
# /usr/share/relay/relay.yaml explains every setting.
name: "a"
addr: 10.0.0.11
link: lo
store:
  - 10.0.0.11
  - 10.0.0.12
  - 10.0.0.13
store-member:
  member:
    - a=10.0.0.11
    - b=10.0.0.12
    - c=10.0.0.13
