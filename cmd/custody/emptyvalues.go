package main

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// refuseEmptyValues makes an empty value or list element an error for every option. It usually comes from an
// unset shell variable, and a command would take it for an omitted option and skip its check.
func refuseEmptyValues(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		// The mapper also decodes the default.
		if flag, isFlag := node.(*kong.Flag); isFlag && !flag.IsBool() && (!flag.HasDefault || flag.Default != "") {
			mapper := flag.Mapper
			flag.Mapper = kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
				if ctx.Scan.Peek().Value == "" {
					return errors.New("value is empty; give one, or omit the option")
				}
				text, _ := ctx.Scan.Peek().Value.(string)
				if flag.IsSlice() && flag.Tag.Sep != -1 && slices.Contains(strings.Split(text, string(flag.Tag.Sep)), "") {
					return fmt.Errorf("value %q has an empty element", text)
				}
				return mapper.Decode(ctx, target)
			})
		}
		return next(nil)
	})
}
