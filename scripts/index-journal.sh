#!/bin/sh
# Writes the index of each of the journal's folders, from the titles of its entries. `make generate` runs it.
set -eu
export LC_ALL=C
cd "$(dirname "$0")/../journal"

# index FOLDER TITLE INTRODUCTION
index() (
	cd "$1"
	{
		printf '# %s\n\n%s\n\n<!-- Written by scripts/index-journal.sh. -->\n\n' "$2" "$3"
		find . -name '*.md' -o -name '*.patch' | cut -c3- | grep -vx README.md | sort -V | while read -r entry; do
			case $entry in
			*.md) title=$(sed -n '1s/^# //p' "$entry") ;;
			*) title=$entry ;;
			esac
			echo "- [${title:?$1/$entry does not begin with a title}]($entry)"
		done
	} >README.md
)

index bugs 'The bugs' 'Each entry says how a bug showed, and what its cause, its fix and its test are. Those that are still open are among the [known issues](../../docs/known-issues.md).'
index decisions 'The decisions' 'Each entry has a problem, the options that were tried with their numbers, and the reason for the choice.'
index measurements 'The measurements' 'These are runs of past builds. [The documents](../../docs/measurements.md) have the current figures.'
index reviews 'The reviews' 'These are checks of the promises, and readings of changed tests and of the documents, by models that wrote none of what they checked.'
index patches 'The patches' 'These designs were built and not kept. Each applies to the commit of its time, and an entry elsewhere in the journal says why it lost.'
