package main

import (
	"fmt"
	"reflect"
	"strconv"

	"github.com/alecthomas/kong"
)

// listIntegerMappers makes every integer option decimal. Kong's own mappers take the base
// from a prefix, and so read the zero-padded numbers of control records as octal.
func listIntegerMappers() (options []kong.Option) {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	return options
}

func decodeDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("integer")
	if err != nil {
		return err
	}
	text, bitCount := fmt.Sprint(token.Value), target.Type().Bits()
	if target.CanInt() {
		var value int64
		value, err = strconv.ParseInt(text, 10, bitCount)
		target.SetInt(value)
	} else {
		var value uint64
		value, err = strconv.ParseUint(text, 10, bitCount)
		target.SetUint(value)
	}
	if err != nil {
		return fmt.Errorf("value is %q, expected a decimal integer in the range of %s", text, target.Kind())
	}
	return nil
}
