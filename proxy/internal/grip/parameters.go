package grip

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// Between quotes, commas and semicolons are text, and a backslash escapes.
var (
	listElement = regexp.MustCompile(`("(\\.|[^"\\])*"|[^,])+`)
	parameter   = regexp.MustCompile(`([^=;]+)(?:=(?:"((?:\\.|[^"\\])*)"|([^;]*)))?`)
	quotedPair  = regexp.MustCompile(`\\(.)`)
)

// elements splits a header that is a list.
func elements(h http.Header, name string) (list []string) {
	for _, value := range h.Values(name) {
		for _, element := range listElement.FindAllString(value, -1) {
			if element = strings.TrimSpace(element); element != "" {
				list = append(list, element)
			}
		}
	}
	return list
}

// parameterized splits "value; name=parameter".
func parameterized(element string) (string, map[string]string) {
	value, rest, _ := strings.Cut(element, ";")
	parameters := map[string]string{}
	for _, match := range slices.Backward(parameter.FindAllStringSubmatch(rest, -1)) { // the first of a name counts
		parameters[strings.ToLower(strings.TrimSpace(match[1]))] = quotedPair.ReplaceAllString(match[2], "$1") + strings.TrimSpace(match[3])
	}
	return strings.TrimSpace(value), parameters
}
