// Package decimal has a flag for a whole number. Package flag's own takes 0500 to be octal.
package decimal

import (
	"flag"
	"regexp"
	"strconv"
)

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

type value[T int | int64] struct{ to *T }

// Flag sets what to points at, and has its present value as the default.
func Flag[T int | int64](to *T) flag.Value { return value[T]{to} }

func (v value[T]) Set(text string) error {
	number, err := strconv.ParseInt(leadingZeros.ReplaceAllString(text, "$1$2"), 0, 64) // which also takes 10_000
	if err != nil {
		return strconv.ErrSyntax
	}
	*v.to = T(number)
	return nil
}

func (v value[T]) String() string {
	if v.to == nil { // package flag asks a zero value
		return "0"
	}
	return strconv.FormatInt(int64(*v.to), 10)
}
