//! A delay line for IP packets, which `bench/small/wire.py` runs.
//!
//! Standard input is one queue of a TUN device, in non-blocking mode. Each packet is written back
//! after the delay, with its two addresses swapped. So a connection to any address behind the device
//! reaches the same port of this machine. The swap leaves every checksum valid.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

/// Polling lets one wake-up serve many packets. A packet can be late by twice this.
const POLL: Duration = Duration::from_micros(50);
/// So many packets are read in a row, before those that are due get their turn.
const READS_MAX: usize = 64;
const IPV4_HEADER_BYTES: usize = 20;

fn main() -> io::Result<()> {
    let delay_us = std::env::args().nth(1).and_then(|text| text.parse().ok());
    let usage = || io::Error::other("usage: bench-delay MICROSECONDS < TUN_QUEUE");
    let delay = Duration::from_micros(delay_us.ok_or_else(usage)?);
    let mut device = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (mut in_flight, mut buffer) = (VecDeque::new(), vec![0; 1 << 16]);
    loop {
        let mut is_drained = false;
        for _ in 0..READS_MAX {
            match device.read(&mut buffer) {
                Ok(length) if length >= IPV4_HEADER_BYTES && buffer[0] >> 4 == 4 => {
                    // The header ends with the source and the destination.
                    buffer[IPV4_HEADER_BYTES - 8..IPV4_HEADER_BYTES].rotate_left(4);
                    in_flight.push_back((Instant::now() + delay, buffer[..length].to_vec()));
                }
                Ok(0) => return Ok(()),
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    is_drained = true;
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        let now = Instant::now();
        while let Some((_, packet)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            device.write_all(&packet)?;
        }
        if is_drained {
            std::thread::sleep(POLL);
        }
    }
}
