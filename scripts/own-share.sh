#!/bin/sh
# Runs a test program with its own share of the CPU, as each of the lab's daemons has: Linux shares it out by setsid group.
# Otherwise the clients of every test would have one share between them, with the compilers.

env --default-signal setsid "$@" &
# The terminal's signals no longer reach it.
trap 'kill $!' HUP INT TERM
wait $!
