package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const simPackage = "github.com/tidewater/relay/server/lab/sim"

// pathOf takes a list's name. All but one are of the core.
func pathOf(pkg string) string {
	if pkg == "repair" {
		return "github.com/tidewater/relay/server/internal/kernel/repair"
	}
	return "github.com/tidewater/relay/server/internal/core/" + pkg
}

// A site is a statement or an expression in a function.
type site struct {
	file, function, code string
	start, end           int
	statement            bool
	removal              []string // the changes that a survey tries
}

func (s site) matches(m *mutation) bool {
	return s.function == m.function && s.code == m.code && s.statement == (m.change == skip)
}

// sitesOf parses a package.
func sitesOf(pkg string) (sites []site, err error) {
	list := exec.Command("go", "list", "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`, pathOf(pkg))
	list.Stderr = os.Stderr
	files, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", pkg, err)
	}
	for name := range strings.Lines(string(files)) {
		name = filepath.Clean(strings.TrimSpace(name))
		source, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok && f.Body != nil {
				sites = append(sites, sitesIn(f, name, source, file.FileStart)...)
			}
		}
	}
	return sites, nil
}

func sitesIn(f *ast.FuncDecl, file string, source []byte, base token.Pos) (sites []site) {
	function := f.Name.Name
	if f.Recv != nil {
		function = strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*") + "." + function
	}
	ast.PreorderStack(f.Body, nil, func(n ast.Node, stack []ast.Node) bool {
		if len(stack) == 0 {
			return true
		}
		if statement := canSkip(n, stack[len(stack)-1]); statement || isValue(n, stack) {
			s := site{file: file, function: function, start: int(n.Pos() - base), end: int(n.End() - base), statement: statement}
			s.code, s.removal = strings.Join(strings.Fields(string(source[s.start:s.end])), " "), removal(n, stack)
			sites = append(sites, s)
		}
		return true
	})
	return sites
}

// isValue reports whether n is an expression that is read, in a place where a condition can be.
func isValue(n ast.Node, stack []ast.Node) bool {
	e, ok := n.(ast.Expr)
	switch parent := stack[len(stack)-1].(type) {
	case *ast.UnaryExpr, *ast.ParenExpr, *ast.IfStmt, *ast.ReturnStmt, *ast.CallExpr:
		return ok
	case *ast.BinaryExpr:
		return parent.Op == token.LAND || parent.Op == token.LOR
	case *ast.CaseClause:
		s, isSwitch := stack[len(stack)-3].(*ast.SwitchStmt)
		return ok && isSwitch && s.Tag == nil
	case *ast.AssignStmt:
		return slices.Contains(parent.Rhs, e)
	case *ast.KeyValueExpr:
		return e == parent.Value
	}
	return false
}

func canSkip(n, parent ast.Node) bool {
	switch parent.(type) {
	case *ast.BlockStmt, *ast.CaseClause:
	default:
		return false
	}
	switch n := n.(type) {
	case *ast.ExprStmt, *ast.IncDecStmt:
		return true
	case *ast.AssignStmt:
		return n.Tok != token.DEFINE
	}
	return false
}

// removal returns the changes that take n out of the decision that it is part of.
func removal(n ast.Node, stack []ast.Node) []string {
	if _, ok := n.(ast.Stmt); ok {
		return []string{skip}
	}
	if b, ok := ast.Unparen(n.(ast.Expr)).(*ast.BinaryExpr); ok && (b.Op == token.LAND || b.Op == token.LOR) {
		return nil // its operands are tried
	}
	switch parent := stack[len(stack)-1].(type) {
	case *ast.BinaryExpr:
		return map[token.Token][]string{token.LAND: {alwaysTrue}, token.LOR: {alwaysFalse}}[parent.Op]
	case *ast.IfStmt:
		return []string{alwaysTrue, alwaysFalse}
	case *ast.CaseClause:
		return []string{alwaysFalse}
	}
	return nil
}

// locate returns the sites of each mutation. One that has none is an error, for it would prove nothing.
func locate(mutations []*mutation) (map[*mutation][]site, error) {
	var stale []error
	parsed, found := map[string][]site{}, map[*mutation][]site{}
	for _, m := range mutations {
		if parsed[m.pkg] == nil {
			sites, err := sitesOf(m.pkg)
			if err != nil {
				return nil, err
			}
			parsed[m.pkg] = sites
		}
		for _, s := range parsed[m.pkg] {
			if s.matches(m) {
				found[m] = append(found[m], s)
			}
		}
		if len(found[m]) == 0 {
			stale = append(stale, fmt.Errorf("the code has changed, so update lab/sim/mutate/conditions/%s.txt: no match for %v", m.pkg, m))
		}
	}
	return found, errors.Join(stale...)
}

// unlisted returns a mutation for every condition and statement of pkg that has none.
func unlisted(pkg string, listed []*mutation) (found []*mutation, err error) {
	sites, err := sitesOf(pkg)
	for _, s := range sites {
		for _, change := range s.removal {
			m := &mutation{pkg: pkg, function: s.function, change: change, code: s.code}
			same := func(other *mutation) bool { return other.String() == m.String() }
			if !slices.ContainsFunc(listed, same) && !slices.ContainsFunc(found, same) {
				found = append(found, m)
			}
		}
	}
	return found, err
}
