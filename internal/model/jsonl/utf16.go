package jsonl

import (
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// fromUTF16 converts to UTF-8. What is no character becomes a byte that is none either, so that
// its line is refused. The usual decoders put U+FFFD there, which makes different strings equal.
type fromUTF16 struct {
	transform.NopResetter
	order binary.ByteOrder
}

// Transform implements transform.Transformer.
func (u fromUTF16) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	const invalid = 0xff
	for read < len(src) {
		if len(dst)-written < utf8.UTFMax {
			return written, read, transform.ErrShortDst
		}
		r, size := u.decode(src[read:])
		if size == 0 && !atEOF {
			return written, read, transform.ErrShortSrc
		}
		if size == 0 || utf16.IsSurrogate(r) {
			dst[written], written, read = invalid, written+1, min(read+2, len(src))
		} else {
			written, read = written+utf8.EncodeRune(dst[written:], r), read+size
		}
	}
	return written, read, nil
}

// decode returns the first character or lone surrogate. Its size is 0 if more bytes are needed.
func (u fromUTF16) decode(b []byte) (r rune, size int) {
	if len(b) < 2 {
		return 0, 0
	}
	if r = rune(u.order.Uint16(b)); !utf16.IsSurrogate(r) {
		return r, 2
	}
	if len(b) < 4 {
		return 0, 0
	}
	if pair := utf16.DecodeRune(r, rune(u.order.Uint16(b[2:]))); pair != utf8.RuneError {
		return pair, 4
	}
	return r, 2
}
