//! The card's buffers, and running the kernels over them. It knows nothing of pieces or snapshots.
//!
//! Asking the driver for memory takes milliseconds. So buffers are made for the largest pass, and grow only with the shard.
#![allow(unsafe_code)]

use std::sync::Arc;

use crate::geometry::{AHEAD, LARGEST_PACK, PAGE, TEAMS_IN_A_BLOCK, TILE, size};
use crate::layout::Layout;
use crate::vulkan::{Buffer, Commands, Device, HostBuffer, Kernel, Recording};
use crate::{CardError, CardSettings};

/// The most queries in a pass. Twice as many would be a twentieth faster, but a page's sums take `LARGEST_PASS / PAGE`
/// of its memory.
pub const LARGEST_PASS: usize = 32;
/// In a query's list of stripes, a slot that its snapshot does not have.
pub const NO_STRIPE: u32 = u32::MAX;
/// Memory grows by this part more than is needed, since growing copies the whole shard.
const HEADROOM: usize = 32;
/// About this many tiles of each lane go to the card at once.
const TILES_IN_A_LOAD: usize = 512;

macro_rules! built {
    ($name:literal) => {
        include_bytes!(concat!(env!("OUT_DIR"), "/", $name))
    };
}

/// By the size of the pack.
const SCANS: [&[u8]; LARGEST_PACK] =
    [built!("scan-1.spv"), built!("scan-2.spv"), built!("scan-3.spv"), built!("scan-4.spv")];

pub struct Memory {
    device: Arc<Device>,
    commands: Commands,
    store: Kernel,
    scans: Vec<Kernel>,
    add_up: Kernel,
    bands: usize,
    /// The most bytes of the card that may be used.
    allowance: usize,
    /// The pages that the strips have room for, and those that the last layout used.
    capacity: usize,
    pages: usize,
    /// One more than the highest label in that layout.
    slots: usize,
    /// A lane's are side by side.
    strips: Vec<Strip>,
    strips_in_a_lane: usize,
    /// For `store`: the place of each tile in the strips' `plain`.
    places: HostBuffer,
    /// These are named as in the kernels.
    sizes: Input,
    selectors: Input,
    page_lengths: Input,
    labels: Input,
    pages_by_band: Input,
    stripes: Input,
}

/// No buffer can pass 4 GB. So a lane's tiles are dealt out in turn to one or more strips, with buffers of their own.
struct Strip {
    tiles: Buffer,
    parts: Buffer,
    plain: HostBuffer,
    coefficients: Input,
    /// The card writes one pass's sums while the host reads those of the pass before.
    running_sums: HostBuffer,
    finished_sums: HostBuffer,
}

/// What the host writes, and the next pass copies to the card.
struct Input {
    host: HostBuffer,
    card: Buffer,
    unsent: usize,
}

/// One query, as the card takes it.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// The stripe of the piece in each slot. Slots beyond its end have [`NO_STRIPE`].
    pub stripes: &'a [u32],
    /// For each lane, by stripe. Stripes beyond the end have zero.
    pub coefficients: &'a [Vec<u8>],
}

impl Memory {
    /// Compiles every kernel, and takes the memory that the settings' shard will need.
    pub fn open(settings: &CardSettings) -> Result<Self, CardError> {
        Self::on(Device::open(settings.driver)?, settings)
    }

    pub fn on(device: Device, settings: &CardSettings) -> Result<Self, CardError> {
        let (device, tiles_in_an_answer) = (Arc::new(device), settings.answer_bytes.div_ceil(TILE));
        let pages_in_a_lane = settings.shard_bytes.div_ceil(settings.lanes * PAGE * TILE);
        // With room to grow by a quarter before the card must be filled afresh.
        let enough = (pages_in_a_lane + pages_in_a_lane / 4).div_ceil(most_pages_in_a_strip(&device));
        let bands = (tiles_in_an_answer / enough.max(1)).max(1);
        let strips_in_a_lane = tiles_in_an_answer.div_ceil(bands);
        let tiles_in_a_load = TILES_IN_A_LOAD.max(bands);
        let strip = |_| {
            Ok(Strip {
                tiles: Buffer::new(&device, 0)?,
                parts: Buffer::new(&device, 0)?,
                plain: HostBuffer::new(&device, tiles_in_a_load * TILE)?,
                coefficients: Input::new(&device, 0)?,
                running_sums: HostBuffer::new(&device, LARGEST_PASS * bands * TILE)?,
                finished_sums: HostBuffer::new(&device, LARGEST_PASS * bands * TILE)?,
            })
        };
        // SAFETY: the build made these from `kernels/scan.rs`, where they take so many buffers.
        let kernel = |spirv, buffers| unsafe { Kernel::new(&device, spirv, buffers) };
        let mut memory = Self {
            commands: Commands::new(&device)?,
            store: kernel(built!("store.spv"), 3)?,
            scans: SCANS.into_iter().map(|spirv| kernel(spirv, 8)).collect::<Result<_, _>>()?,
            add_up: kernel(built!("add_up.spv"), 4)?,
            bands,
            allowance: device.memory_bytes,
            capacity: 0,
            pages: 0,
            slots: 0,
            strips: (0..settings.lanes * strips_in_a_lane).map(strip).collect::<Result<_, CardError>>()?,
            strips_in_a_lane,
            places: HostBuffer::new(&device, 4 * tiles_in_a_load)?,
            sizes: Input::new(&device, 0)?,
            selectors: Input::new(&device, 0)?,
            page_lengths: Input::new(&device, 0)?,
            labels: Input::new(&device, 0)?,
            pages_by_band: Input::new(&device, 0)?,
            stripes: Input::new(&device, 0)?,
            device: device.clone(),
        };
        let selectors = built!("selectors");
        memory.selectors.fill(&device, selectors.len())?.copy_from_slice(selectors);
        // Each band's last page is partly empty.
        memory.make_room((pages_in_a_lane * bands).div_ceil(tiles_in_an_answer) + bands)?;
        memory.warm_up()?;
        Ok(memory)
    }

    /// Some drivers compile a kernel only when it first runs, which takes a second.
    fn warm_up(&mut self) -> Result<(), CardError> {
        let (mut layout, coefficients) = (Layout::new(self.bands), vec![Vec::new(); self.strips.len()]);
        let places = layout.place(1, 1);
        self.set_layout(&layout)?;
        self.store(&places, |_, _| {})?;
        for pack in 1..=LARGEST_PACK {
            self.start(&vec![Terms { stripes: &[], coefficients: &coefficients }; pack])?;
            self.finish()?;
        }
        self.set_layout(&Layout::new(self.bands))
    }

    pub fn name(&self) -> &str {
        &self.device.name
    }

    /// Tile t of lane l lies in strip `l * n + t % n`, and there in band `t / n`.
    pub fn strips_in_a_lane(&self) -> usize {
        self.strips_in_a_lane
    }

    /// In each strip.
    pub fn bands(&self) -> usize {
        self.bands
    }

    /// The bytes of the card's own memory that are taken.
    pub fn bytes(&self) -> usize {
        let strips = self.strips.iter().flat_map(|strip| [&strip.tiles, &strip.parts, &strip.coefficients.card]);
        let inputs = [&self.selectors, &self.page_lengths, &self.labels, &self.pages_by_band, &self.stripes];
        strips.chain(inputs.map(|input| &input.card)).map(Buffer::bytes).sum()
    }

    /// Makes room for a layout, and has later passes follow it.
    pub fn set_layout(&mut self, layout: &Layout) -> Result<(), CardError> {
        assert!(!self.commands.is_running(), "nothing changes during a pass");
        self.make_room(layout.pages())?;
        self.pages = layout.pages();
        self.slots = layout.labels().iter().max().map_or(1, |&highest| highest as usize + 1);
        self.page_lengths.set(&self.device, &layout.page_lengths())?;
        self.labels.set(&self.device, layout.labels())?;
        self.pages_by_band.set(&self.device, &layout.pages_by_band())
    }

    /// The most tiles that [`Self::store`] takes at once, which is at least a whole piece's.
    pub fn tiles_in_a_load(&self) -> usize {
        self.places.buffer.bytes() / 4
    }

    /// Puts tiles into these places of every strip. `fill` is given each strip's number, and room for its tiles.
    pub fn store(&mut self, places: &[u32], mut fill: impl FnMut(usize, &mut [u8])) -> Result<(), CardError> {
        assert!(places.iter().all(|&place| (place as usize) < self.pages * PAGE), "the layout has these places");
        let mut list = self.commands.record()?;
        write_words(&mut self.places.contents_mut()[..4 * places.len()], places);
        for (number, strip) in self.strips.iter_mut().enumerate() {
            fill(number, &mut strip.plain.contents_mut()[..places.len() * TILE]);
            let buffers = [&strip.plain.buffer, &self.places.buffer, &strip.tiles];
            // SAFETY: the two slices above show that the inputs are long enough, and the places were checked.
            unsafe { list.dispatch(&self.store, &buffers, [places.len(), 1]) };
        }
        // SAFETY: nothing is touched before the wait.
        unsafe { list.submit()? };
        self.commands.wait()
    }

    /// Starts a pass. Until [`Self::finish`], only [`Self::sum`] may be called.
    pub fn start(&mut self, batch: &[Terms]) -> Result<(), CardError> {
        assert!((1..=LARGEST_PASS).contains(&batch.len()) && !self.commands.is_running());
        self.write_terms(batch)?;

        let mut list = self.commands.record()?;
        let shared = [&mut self.sizes, &mut self.selectors, &mut self.stripes];
        let layout = [&mut self.page_lengths, &mut self.labels, &mut self.pages_by_band];
        let coefficients = self.strips.iter_mut().map(|strip| &mut strip.coefficients);
        shared.into_iter().chain(layout).chain(coefficients).for_each(|input| input.send(&mut list));
        list.barrier();

        // The fewest packs, and then the smallest.
        let pack = batch.len().div_ceil(batch.len().div_ceil(LARGEST_PACK));
        let blocks = (self.pages * batch.len().div_ceil(pack)).div_ceil(TEAMS_IN_A_BLOCK);
        for Strip { coefficients, tiles, parts, .. } in &self.strips {
            let inputs = [&self.sizes, &self.selectors, &self.page_lengths, &self.labels, &self.stripes, coefficients];
            let buffers = [&inputs.map(|input| &input.card)[..], &[tiles, parts]].concat();
            // SAFETY: `make_room` sized the tiles and parts for the layout's pages, every label has its entry in
            // `stripes`, and the kernel itself keeps a stripe inside the coefficients.
            unsafe { list.dispatch(&self.scans[pack - 1], &buffers, [blocks, 1]) };
        }
        list.barrier();
        for strip in &self.strips {
            let buffers = [&self.sizes.card, &self.pages_by_band.card, &strip.parts, &strip.running_sums.buffer];
            // SAFETY: the layout lists only its own pages, and the sums have room for the largest pass.
            unsafe { list.dispatch(&self.add_up, &buffers, [self.bands, batch.len()]) };
        }
        // SAFETY: every method that touches these buffers first asserts that no list is running.
        unsafe { list.submit() }
    }

    /// Waits for the pass that was started.
    pub fn finish(&mut self) -> Result<(), CardError> {
        self.commands.wait()?;
        self.strips.iter_mut().for_each(|strip| std::mem::swap(&mut strip.running_sums, &mut strip.finished_sums));
        Ok(())
    }

    /// One strip of one query of the last pass that finished, in whole bands.
    pub fn sum(&self, query: usize, strip: usize) -> &[u8] {
        &self.strips[strip].finished_sums.contents()[query * self.bands * TILE..][..self.bands * TILE]
    }

    fn write_terms(&mut self, batch: &[Terms]) -> Result<(), CardError> {
        self.stripes.reserve(&self.device, LARGEST_PASS * 4 * self.slots)?;
        let lists = self.stripes.fill(&self.device, batch.len() * 4 * self.slots)?;
        for (list, terms) in lists.chunks_exact_mut(4 * self.slots).zip(batch) {
            let stripes = &terms.stripes[..terms.stripes.len().min(self.slots)];
            let (known, newer) = list.split_at_mut(4 * stripes.len());
            write_words(known, stripes);
            newer.as_chunks_mut().0.fill(NO_STRIPE.to_le_bytes());
        }

        let longest = batch.iter().flat_map(|terms| terms.coefficients).map(Vec::len).max().unwrap_or(0);
        let length = (longest + 1).next_multiple_of(4);
        for (number, strip) in self.strips.iter_mut().enumerate() {
            strip.coefficients.reserve(&self.device, LARGEST_PASS * length)?;
            let lists = strip.coefficients.fill(&self.device, batch.len() * length)?;
            for (list, terms) in lists.chunks_exact_mut(length).zip(batch) {
                let coefficients = &terms.coefficients[number / self.strips_in_a_lane];
                let (given, zeros) = list.split_at_mut(coefficients.len());
                given.copy_from_slice(coefficients);
                zeros.fill(0);
            }
        }

        let mut sizes = [0; size::COUNT];
        sizes[size::PAGES] = self.pages;
        sizes[size::BANDS] = self.bands;
        sizes[size::QUERIES] = batch.len();
        sizes[size::SLOTS] = self.slots;
        sizes[size::COEFFICIENTS] = length;
        sizes[size::ZERO] = 0;
        self.sizes.set(&self.device, &sizes.map(|size| size as u32))
    }

    /// Grows one strip at a time, so that only one is ever there twice.
    fn make_room(&mut self, pages: usize) -> Result<(), CardError> {
        if pages <= self.capacity {
            return Ok(());
        }
        let page_bytes = self.strips.len() * (PAGE + LARGEST_PASS) * TILE;
        let most = most_pages_in_a_strip(&self.device).min(self.allowance / page_bytes);
        if pages > most {
            let (name, needed) = (self.device.name.clone(), pages * page_bytes);
            return Err(match needed <= self.allowance && self.bands > 1 {
                true => CardError::Outgrown,
                false => CardError::TooSmall { name, needed, available: most * page_bytes },
            });
        }
        let capacity = most.min(pages + pages / HEADROOM);
        for strip in &mut self.strips {
            let larger = Buffer::new(&self.device, (capacity * PAGE + AHEAD) * TILE)?;
            let mut list = self.commands.record()?;
            list.copy(&strip.tiles, &larger, self.pages * PAGE * TILE);
            // SAFETY: neither buffer is the host's, and both outlast the wait.
            unsafe { list.submit()? };
            self.commands.wait()?;
            strip.tiles = larger;
            strip.parts = Buffer::new(&self.device, capacity * LARGEST_PASS * TILE)?;
        }
        self.capacity = capacity;
        tracing::info!(card = self.name(), bytes = self.bytes(), "took memory on the graphics card");
        Ok(())
    }
}

fn most_pages_in_a_strip(device: &Device) -> usize {
    let by_buffer = (device.largest_buffer / TILE - AHEAD) / PAGE;
    let by_blocks = device.most_blocks / (LARGEST_PASS / LARGEST_PACK) * TEAMS_IN_A_BLOCK;
    by_buffer.min(by_blocks)
}

#[cfg(test)]
impl Memory {
    /// As if others had taken the rest of the card.
    pub fn allow_no_more(&mut self) {
        self.allowance = self.bytes();
    }

    /// As if the driver reported the card lost, once so many more lists of commands have run.
    pub fn lose_card_after(&mut self, lists: usize) {
        self.commands.lists_until_lost = lists;
    }
}

impl Input {
    fn new(device: &Arc<Device>, bytes: usize) -> Result<Self, CardError> {
        Ok(Self { host: HostBuffer::new(device, bytes)?, card: Buffer::new(device, bytes)?, unsent: 0 })
    }

    /// Loses the contents if it has to grow.
    fn reserve(&mut self, device: &Arc<Device>, bytes: usize) -> Result<(), CardError> {
        if bytes > self.card.bytes() {
            *self = Self::new(device, bytes.next_power_of_two())?;
        }
        Ok(())
    }

    /// Room for the next contents, all of which the caller must write.
    fn fill(&mut self, device: &Arc<Device>, bytes: usize) -> Result<&mut [u8], CardError> {
        self.reserve(device, bytes)?;
        self.unsent = bytes;
        Ok(&mut self.host.contents_mut()[..bytes])
    }

    fn set(&mut self, device: &Arc<Device>, words: &[u32]) -> Result<(), CardError> {
        write_words(self.fill(device, 4 * words.len())?, words);
        Ok(())
    }

    fn send(&mut self, list: &mut Recording) {
        list.copy(&self.host.buffer, &self.card, std::mem::take(&mut self.unsent));
    }
}

fn write_words(bytes: &mut [u8], words: &[u32]) {
    for (bytes, word) in bytes.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.to_le_bytes();
    }
}
