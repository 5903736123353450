// Package curve holds the edwards25519 operations that signing and key generation share: point
// validation, batched encoding, batched equation checks and polynomials.
//
// A point P travels as a witness, which is any curve point W with 8·W = P. The receiver computes
// 8·W, which is in the prime-order subgroup whatever the sender chose. That costs three doublings,
// where a subgroup check costs 252. A signer checks the group commitments on their witnesses, and
// multiplies the whole equation by 8. Every computed point must satisfy the curve equation before
// it is encoded or compared, or the process stops.
//
// Signatures from outside are verified one equation at a time, by comparing the encoding of R. The
// verdict is therefore that of crypto/ed25519 for every input, including keys and values of R with
// a small-order component.
//
// # Backends
//
// A backend applies a field operation to eight independent values, called lanes. The point formulas
// are written once over that interface. The two vector backends, for AVX-512 and for AVX2, are
// generated Go on simd/archsimd, and the scalar backend uses circl's fp25519. All three give the
// same bytes. docs/reference/deployment.md says how a build and a processor select one.
//
// Lanes cannot skip different zero digits. So the vector backends multiply public points with fixed
// signed windows, and sum products with Pippenger's buckets, where the scalar backend uses
// non-adjacent forms and Straus's method. Very small batches use the scalar methods.
//
// # The AVX-512 field
//
// An element is five signed 64-bit limbs in radix 2⁵¹. archsimd has no instruction for the high
// half of a 64-bit product, so each column c of a product is computed twice. Integer
// multiplications give c exactly, modulo 2⁶⁴. A chain of double-precision multiply-adds gives an
// integer q near c / 2⁵¹. The remainder c − 2⁵¹·q fits 64 bits, so its value modulo 2⁶⁴ is exact
// whatever the rounding error of q. q is added to the next column, and one more pass of carries
// gives a reduced element, with limbs in [−2¹⁷, 2⁵¹ + 2¹⁷].
//
// # The AVX2 field
//
// AVX2 has no 64-bit multiplication. An element is therefore the sum of six double-precision limbs,
// of which limb i is a signed multiple of 2^⌈42.5·i⌉. Each column of a product is the exact sum of
// a high and a low part. The high part starts at a large constant, at which consecutive
// floating-point values are twice the next limb's unit apart, so a multiply-add rounds each partial
// product to that unit. A second multiply-add yields the exact rounding error, which is added to
// the low part. The high part is added to the next column, and one more pass of carries gives a
// reduced element. No other instruction rounds.
//
// # Bounds
//
// Additions and subtractions do not carry, so two mechanisms bound the limbs. The command kernelgen
// derives the range and the rounding error of each instruction in exact arithmetic, for operands
// that are signed sums of up to four reduced elements. It writes no kernel that can overflow, round
// where it must be exact, or produce a subnormal value, which would take longer. And each element
// counts the reduced elements that it is a sum of, and an addition panics beyond four. That count
// does not depend on data, so one run of a formula checks it for all inputs.
//
// kernelgen checks ranges, not algebra. Differential and fuzz tests compare the backends with
// filippo.io/edwards25519 and math/big. Run them with each new toolchain: archsimd is experimental,
// and Go 1.26 miscompiles some nested bitwise expressions on signed vectors, which the kernels
// avoid. Some 256-bit methods of archsimd need AVX-512, so one test runs every kernel under QEMU on
// processors that lack it.
//
// # Secrets
//
// ComputeWitnesses is the only curve operation that receives a secret. Each of its lookups reads a
// whole table row, and selects with register permutations and bitwise masks, never with a masked
// load or store. The scalar arithmetic of a share has no branch. A statistical test compares the
// times for fixed and random secrets, and has a leaking control that it must detect. It needs an
// idle machine of the kind that will sign, so CI does not run it:
//
//	CUSTODY_TIMING=1 GOTOOLCHAIN=go1.26.8 GOEXPERIMENT=simd go test -v -run ConstantTime ./internal/crypto/curve
//
// After handling a secret, the code zeroes its workspace and stack frames, and runs its kernels on
// zeros to overwrite the registers. The tests require that runs with different secrets leave equal
// workspaces and stacks. docs/design/signing.md lists the limits of both properties.
package curve
