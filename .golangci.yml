version: "2"
linters:
  default: standard
  enable: [bodyclose, errorlint, misspell, nilerr, unconvert, unparam, usestdlibvars, depguard]
  settings:
    misspell:
      ignore-rules: [mosquitto]
    depguard:
      # Imports run one way: ops > daemon > control > kernel > core. The lab may import them all.
      rules:
        core:
          files: ['**/server/internal/core/**', '!$test']
          deny:
            - {pkg: github.com/tidewater/relay/server/internal/kernel}
            - {pkg: github.com/tidewater/relay/server/internal/control}
            - {pkg: github.com/tidewater/relay/server/internal/daemon}
            - {pkg: github.com/tidewater/relay/server/internal/ops}
            - {pkg: github.com/tidewater/relay/server/internal/testkit}
            - {pkg: net$, desc: the core does no I/O}
            - {pkg: os, desc: the core does no I/O}
            - {pkg: syscall, desc: the core does no I/O}
            - {pkg: golang.org/x/sys, desc: the core does no I/O}
        kernel:
          files: ['**/server/internal/kernel/**', '!$test']
          deny:
            - {pkg: github.com/tidewater/relay/server/internal/control}
            - {pkg: github.com/tidewater/relay/server/internal/daemon}
            - {pkg: github.com/tidewater/relay/server/internal/ops}
            - {pkg: github.com/tidewater/relay/server/internal/testkit}
        control:
          files: ['**/server/internal/control/**', '!$test']
          deny:
            - {pkg: github.com/tidewater/relay/server/internal/daemon}
            - {pkg: github.com/tidewater/relay/server/internal/ops}
            - {pkg: github.com/tidewater/relay/server/internal/testkit}
        daemon:
          files: ['**/server/internal/daemon/**', '!$test']
          deny:
            - {pkg: github.com/tidewater/relay/server/internal/ops}
            - {pkg: github.com/tidewater/relay/server/internal/testkit}
        ops:
          files: ['**/server/internal/ops/**', '!$test']
          deny:
            - {pkg: github.com/tidewater/relay/server/internal/testkit}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
