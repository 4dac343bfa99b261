# Prints a line for each failure in a stage's log: the test's name and its first message.
function report(text) { print substr(stage ": " text, 1, 300); found = 1; test = "" }
{ line = $0; sub(/^[ \t]+/, "", line) }
# A test whose first line is a subtest's failure has no message of its own.
line ~ /^--- FAIL: / { test = $3; next }
test != "" && line != "" && line !~ /expected failure, known issue/ { report(test ": " line); next }
/^(panic|fatal error): / || /^[^ \t]+\.go:[0-9]+:[0-9]+: / { report(line) }
line != "" && line !~ /^make(\[[0-9]+\])?: / { last = line }
END { if (!found) report(last) }
