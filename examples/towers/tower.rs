//! The tower of tower.c, in Rust, which reports until its input ends. The two can be neighbours.
//!
//! Usage: tower NAME NEIGHBOUR...

use std::collections::hash_map::RandomState;
use std::error::Error;
use std::ffi::{c_char, c_int, c_void, CStr, CString};
use std::hash::BuildHasher;
use std::os::unix::net::UnixDatagram;
use std::{env, fs, io, ptr, thread, time::Duration};

const CHANNELS: u64 = 16;
const TUNING: Duration = Duration::from_micros(400);

// These are from skewmon.h.
const INT: i32 = 1;
const STAMP_BYTES: c_int = 0;
const STAMP_MAX: usize = 1024;

#[repr(C)]
struct Field {
    name: *const c_char,
    kind: i32,
    integer: i64,
    real: f64,
    data: *const c_void,
}

#[link(name = "skewmon")]
extern "C" {
    fn skewmon_error() -> *const c_char;
    fn skewmon_open(nodes: *const c_char, name: *const c_char, options: *const c_void, process: *mut u64) -> c_int;
    fn skewmon_set(process: u64, fields: *const Field, count: usize) -> c_int;
    fn skewmon_stamp(process: u64, form: c_int, stamp: *mut u8, room: usize, length: *mut usize) -> c_int;
    fn skewmon_receive(process: u64, form: c_int, stamp: *const u8, length: usize) -> c_int;
    fn skewmon_close(process: u64) -> c_int;
}

type Outcome<T> = Result<T, Box<dyn Error>>;

fn check(result: c_int) -> Outcome<()> {
    match result {
        0 => Ok(()),
        _ => Err(unsafe { CStr::from_ptr(skewmon_error()) }.to_string_lossy().into()),
    }
}

/// The library keeps no pointer past a call, so borrowing is enough.
struct Process(u64);

impl Process {
    fn open(nodes: &str, name: &str) -> Outcome<Self> {
        let (nodes, name, mut number) = (CString::new(nodes)?, CString::new(name)?, 0);
        check(unsafe { skewmon_open(nodes.as_ptr(), name.as_ptr(), ptr::null(), &mut number) })?;
        Ok(Self(number))
    }

    fn set<const N: usize>(&self, state: [(&CStr, i64); N]) -> Outcome<()> {
        let fields = state.map(|(name, integer)| Field { name: name.as_ptr(), kind: INT, integer, real: 0.0, data: ptr::null() });
        check(unsafe { skewmon_set(self.0, fields.as_ptr(), N) })
    }

    fn stamp(&self, room: &mut [u8]) -> Outcome<usize> {
        let mut length = 0;
        check(unsafe { skewmon_stamp(self.0, STAMP_BYTES, room.as_mut_ptr(), room.len(), &mut length) })?;
        Ok(length)
    }

    fn receive(&self, stamp: &[u8]) -> Outcome<()> {
        check(unsafe { skewmon_receive(self.0, STAMP_BYTES, stamp.as_ptr(), stamp.len()) })
    }

    fn close(self) -> Outcome<()> {
        check(unsafe { skewmon_close(self.0) })
    }
}

fn main() -> Outcome<()> {
    let towers: Vec<String> = env::args().skip(1).collect();
    let (name, neighbours) = towers.split_first().ok_or("Usage: tower NAME NEIGHBOUR...")?;
    let own = format!("{name}.sock");
    fs::remove_file(&own).ok();
    let radio = UnixDatagram::bind(&own)?;
    radio.set_nonblocking(true)?;

    let process = Process::open(&env::var("SKEWMON_CLUSTER").unwrap_or_default(), name)?;
    let input = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    let (channel_field, random) = (CString::new("channel")?, RandomState::new());
    let mut message = [0; 1 + STAMP_MAX];
    for change in (1_u64..).take_while(|_| !input.is_finished()) {
        let mut taken = Vec::new();
        while let Ok(length @ 1..) = radio.recv(&mut message) {
            process.receive(&message[1..length])?;
            taken.push(message[0]);
        }
        let first = random.hash_one(change) % CHANNELS;
        let mut channels = (first..first + CHANNELS).map(|channel| (channel % CHANNELS) as u8);
        message[0] = channels.find(|channel| !taken.contains(channel)).unwrap_or(0);
        thread::sleep(TUNING);
        process.set([(&channel_field, message[0].into())])?;
        let length = 1 + process.stamp(&mut message[1..])?;
        for neighbour in neighbours {
            radio.send_to(&message[..length], format!("{neighbour}.sock")).ok(); // Messages may be lost.
        }
    }
    fs::remove_file(&own)?;
    process.close()
}
