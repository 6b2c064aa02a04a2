//! The limits and prices that decide how a run ends.
//!
//! These are rules of the log: a history replays only under the numbers that it was made with.
//! One unit of fuel is one WebAssembly instruction, and the other prices are set to match its time,
//! taken as a fifth of a nanosecond. `benches/costs.rs` prints the two side by side.

/// The largest module, debugging sections included.
pub const MAX_MODULE_BYTES: usize = 16 << 20;
/// The most code in a module.
pub const MAX_CODE_BYTES: usize = 4 << 20;
/// The largest function. The compiler's work grows faster than a function's size.
pub const MAX_FUNCTION_BYTES: usize = 256 << 10;
/// The most functions, and the most types, globals, table elements or segments.
pub const MAX_ITEMS: u32 = 20_000;
/// The most mutable globals. Compilers use a handful, and all are reset after every run.
pub const MAX_MUTABLE_GLOBALS: usize = 256;
/// The most loops within one another. The compiler's work grows faster than the square of this.
pub const MAX_LOOP_NESTING: u64 = 100;
/// The most [`complexity`] in one function: twice that of the loop of a JavaScript interpreter.
pub const MAX_FUNCTION_COMPLEXITY: u64 = 1_000_000;
/// The most in all of a module's functions together: five times that of the whole interpreter.
pub const MAX_MODULE_COMPLEXITY: u64 = 15_000_000;

/// How much a function asks of the compiler, which tracks each live value along each branch. A few
/// kilobytes that have many of both could otherwise keep it busy for minutes.
///
/// Any instruction's result may stay live, though in real code few do.
pub const fn complexity(branches: u64, locals: u64, instructions: u64) -> u64 {
    branches * (32 + locals + instructions / 256)
}

/// The size of a WebAssembly page.
pub const PAGE_BYTES: usize = 64 << 10;
/// The most memory that a guest may have.
pub const MAX_MEMORY_BYTES: usize = 64 << 20;
/// The largest image of a waiting task.
pub const MAX_IMAGE_BYTES: usize = 4 << 20;

/// The most fuel that one run can have. One that is given more gets this much.
pub const MAX_FUEL: u64 = i32::MAX as u64;

/// The most that the frames of the calls in progress may weigh together.
pub const MAX_DEPTH_WEIGHT: i64 = 64 << 20;

/// What a function's frame weighs: more than the bytes of native stack that it can need.
///
/// Counting locals is not enough. An optimiser may keep any value that the function has computed,
/// to use it again after a call. Each takes an instruction to make, one to use, and 16 bytes.
///
/// A value that is made where branches meet takes no instruction, and 16 bytes too. If those are the
/// more, they are counted instead. So a frame has at most three times its weight, and the stack allows four.
pub const fn frame_weight(locals: u64, instructions: u64, joined_values: u64) -> u64 {
    1024 + 16 * locals + 8 * if joined_values > instructions { joined_values } else { instructions }
}

/// The least price of the straight run of instructions after a place where branches meet. The values that
/// meet there may all be copied, and the run may have no instruction to pay for that.
pub const fn join_fuel(values: u32) -> u64 {
    values.div_ceil(8) as u64
}

/// The price of entering a function: clearing its locals and probing its frame.
pub const fn call_fuel(locals: u64, frame_weight: u64) -> u64 {
    4 + locals / 4 + frame_weight / 2048
}

/// The price of arithmetic on floats. It is usually quick, but takes a hundred cycles on a denormal number.
pub const FLOAT_FUEL: u64 = 16;

/// The price of a load, with so many pages of memory. A load may wait for the one before it, and the more memory
/// there is, the farther from the processor it may have to go.
///
/// Loads have an account of their own, which starts with as much as the fuel, and a run has used the greater of the
/// two. So ordinary code, which does much else between its loads, pays nothing for this.
pub const fn load_fuel(pages: u64) -> u64 {
    let price = pages / PAGES_PER_LOAD_FUEL;
    if price < MAX_LOAD_FUEL { price } else { MAX_LOAD_FUEL }
}

/// A load costs two units for each MiB.
pub const PAGES_PER_LOAD_FUEL: u64 = 8;
/// A miss of every cache is worth far more, but ordinary code has few, and could not pay that for each load.
pub const MAX_LOAD_FUEL: u64 = 10;

/// The price of a load that follows a link round a loop, to a line which a model of the cache does not hold. Such
/// misses have a third account, if the [host](crate::Host::counts_misses) says so.
pub const MISS_FUEL: u64 = 250;
/// The model always holds the start of memory, so a small guest pays one comparison.
pub const NEAR_BYTES: usize = 2 << 20;
/// Of the rest it holds so many lines, each in the one place that its address gives. Every run begins with none.
pub const CACHE_LINES: usize = 16 << 10;
/// The size of each.
pub const CACHE_LINE_BYTES: usize = 64;
/// Each MiB begins so many places further on, or lists that are read side by side would often take each other's.
pub const CACHE_SKEW: usize = 10_125;

/// How many bytes one unit of fuel copies, fills or grows, in the guest or across its boundary.
pub const BYTES_PER_FUEL: usize = 8;
/// The price of `memory.copy`, `memory.fill` or `memory.grow`, before its bytes.
pub const BULK_FUEL: u64 = 16;
/// The price of calling an import, before its bytes and the host's own work.
pub const CROSSING_FUEL: u64 = 100;
/// The price of putting back one card of memory, and of looking through it for a task's image.
pub const CARD_FUEL: u64 = 128;
/// The price of searching one page's marks, which every run pays for all of its memory.
pub const PAGE_FUEL: u64 = 12;
/// The price of a trap, which goes through the operating system.
pub const TRAP_FUEL: u64 = 40_000;
/// The price of having grown memory, once for each instance. Memory cannot shrink, so the instance must be replaced.
pub const GROWN_FUEL: u64 = 200_000;

/// The price of moving that many bytes.
pub const fn bytes_fuel(bytes: usize) -> u64 {
    (bytes / BYTES_PER_FUEL) as u64
}
