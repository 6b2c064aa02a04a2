// Integers with a range, named as Rust names them.
//
// Any `bigint` or `number` can be assigned to one. The range is checked where a value is stored or sent,
// so a balance that has gone below zero fails its crank. The members exist only for the compiler to read.

/** From 0 to 2^64 - 1. */
export type u64 = bigint & { readonly __uint64?: never };
/** From -2^63 to 2^63 - 1. */
export type i64 = bigint & { readonly __int64?: never };
/** A whole number from 0 to 2^32 - 1. */
export type u32 = number & { readonly __uint32?: never };
/** A whole number from -2^31 to 2^31 - 1. */
export type i32 = number & { readonly __int32?: never };
/** A whole number from 0 to 65,535. */
export type u16 = number & { readonly __uint16?: never };
/** A whole number from 0 to 255. */
export type u8 = number & { readonly __uint8?: never };
