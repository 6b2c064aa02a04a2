use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Hash(#[serde(with = "crank_abi::words")] [u8; 32]);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct KeyDigest(#[serde(with = "crank_abi::words")] [u8; 16]);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Sample {
    Unit,
    Numbers(u8, u16, u32, u64, i8, i16, i32, i64),
    Named { flag: bool, text: String, more: Option<Box<Sample>> },
    Many(Vec<Sample>),
    Map(BTreeMap<u16, bytes::Bytes>),
    Words(Hash, KeyDigest, crank_abi::VatId),
}

fn sample(random: &mut SmallRng, depth: u32) -> Sample {
    let mut number = || random.random::<u64>() >> random.random_range(0..64);
    let [a, b, c, d] = [(); 4].map(|()| number());
    let text = (0..a % 40).map(|at| if at == b % 60 { 'é' } else { 'e' }).collect();
    match random.random_range(0..if depth > 2 { 4 } else { 6 }) {
        0 => Sample::Unit,
        1 => Sample::Numbers(a as _, b as _, c as _, d, a as _, b as _, c as _, !d as _),
        2 => Sample::Map(
            (0..a % 3).map(|at| (at as u16, vec![1; b as u8 as usize].into())).collect(),
        ),
        3 => Sample::Words(Hash(random.random()), KeyDigest([0xff; 16]), crank_abi::VatId(!a)),
        4 => Sample::Many((0..a % 4).map(|_| sample(random, depth + 1)).collect()),
        _ => {
            let more = (c % 2 == 0).then(|| Box::new(sample(random, depth + 1)));
            Sample::Named { flag: d % 2 == 0, text, more }
        }
    }
}

#[test]
fn it_writes_accepts_and_refuses_just_what_the_library_does() {
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..30_000 {
        let value = sample(&mut random, 0);
        let mut bytes = postcard::to_allocvec(&value).unwrap();
        assert_eq!(encode(&mut Vec::new(), &value), bytes);
        assert_eq!(decode(&bytes), Some(value));
        for _ in 0..4 {
            let at = random.random_range(0..bytes.len());
            match random.random_range(0..3) {
                0 => bytes[at] ^= 1 << random.random_range(0..8),
                1 => drop(bytes.splice(at..=at, [bytes[at] | 0x80, 0x80, 0])),
                _ => bytes.truncate(at + 1),
            }
            assert_eq!(take::<Sample>(&bytes), postcard::take_from_bytes(&bytes).ok());
        }
    }
}

#[test]
fn hashes_and_vats_are_their_bare_bytes() {
    let hash = Hash(*blake3::hash(b"").as_bytes());
    assert_eq!(encode(&mut Vec::new(), &hash), hash.0);
    // As a float this is a signalling NaN, which must not be quietened on its way.
    let vat = crank_abi::VatId(0x7ff0_0000_0000_0001);
    assert_eq!(encode(&mut Vec::new(), &vat), vat.0.to_le_bytes());
    assert_eq!(decode(&vat.0.to_le_bytes()), Some(vat));
}
