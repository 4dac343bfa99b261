# The flags are the configuration's schema

Each daemon had flags, and three of them had variables. A fleet under systemd wants one file.

| option | |
|---|---|
| a struct for the file, beside the flags | two lists of settings, which drift; an error cannot easily say which source it came from |
| viper or koanf | they merge values but ignore unknown keys unless given that struct, and lose the line numbers |
| set the flags from the YAML nodes | a new flag is a key and a variable at once, with the same parser and the same message |

We took the third, at about 200 lines. Two names got in the way. `store` says where the stores are, so the section for `relay store` is
`store-member`. And `--name` is a node to a daemon but a lab to an operator's command, so those commands take only `store` and `certs`.

Every daemon checks every section. A slip then shows at the next restart of anything, and not months later. The price is that a key
must not reach a host before the build that knows it.
