use std::sync::Arc;

use ash::vk;
use ash::vk::MemoryPropertyFlags as Kind;

use super::Device;
use crate::CardError;

/// Memory that kernels and copies use. It starts with any contents.
pub struct Buffer {
    device: Arc<Device>,
    pub(super) raw: vk::Buffer,
    memory: vk::DeviceMemory,
    bytes: usize,
}

/// A buffer in the host's memory, which the card reaches over the bus.
pub struct HostBuffer {
    pub buffer: Buffer,
    start: *mut u8,
}

// SAFETY: the mapping belongs to the buffer, not to a thread.
unsafe impl Send for HostBuffer {}

impl Buffer {
    /// In the card's own memory.
    pub fn new(device: &Arc<Device>, bytes: usize) -> Result<Self, CardError> {
        Self::of_kind(device, bytes, Kind::DEVICE_LOCAL)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn of_kind(device: &Arc<Device>, bytes: usize, kind: Kind) -> Result<Self, CardError> {
        use vk::BufferUsageFlags as Usage;
        // Vulkan has no empty buffers.
        let bytes = bytes.max(4);
        let usage = Usage::STORAGE_BUFFER | Usage::TRANSFER_SRC | Usage::TRANSFER_DST;
        let wanted = vk::BufferCreateInfo::default().size(bytes as u64).usage(usage);
        // SAFETY: every handle is this device's, and the memory is of the size and a type that the buffer asks for.
        unsafe {
            let raw = device.raw.create_buffer(&wanted, None)?;
            let mut buffer = Self { device: device.clone(), raw, memory: vk::DeviceMemory::null(), bytes };
            let needs = device.raw.get_buffer_memory_requirements(raw);
            let mut types = (0..).zip(device.memory.memory_types_as_slice());
            let (index, _) = types
                .find(|(index, one)| needs.memory_type_bits >> index & 1 == 1 && one.property_flags.contains(kind))
                .ok_or_else(|| CardError::Unsupported(device.name.clone()))?;
            let wanted = vk::MemoryAllocateInfo::default().allocation_size(needs.size).memory_type_index(index);
            buffer.memory = device.raw.allocate_memory(&wanted, None)?;
            device.raw.bind_buffer_memory(raw, buffer.memory, 0)?;
            Ok(buffer)
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.device.wait_until_idle();
        // SAFETY: both are ours, and the card is idle. Freeing a null handle does nothing.
        unsafe {
            self.device.raw.destroy_buffer(self.raw, None);
            self.device.raw.free_memory(self.memory, None);
        }
    }
}

impl HostBuffer {
    /// Filled with zeros.
    pub fn new(device: &Arc<Device>, bytes: usize) -> Result<Self, CardError> {
        // Memory that is not cached is very slow for the processor to read.
        let buffer = Buffer::of_kind(device, bytes, Kind::HOST_VISIBLE | Kind::HOST_COHERENT | Kind::HOST_CACHED)?;
        // SAFETY: the memory is visible to the host, at least this long, and mapped only here.
        unsafe {
            let start = device.raw.map_memory(buffer.memory, 0, vk::WHOLE_SIZE, vk::MemoryMapFlags::empty())?;
            start.write_bytes(0, buffer.bytes);
            Ok(Self { buffer, start: start.cast() })
        }
    }

    pub fn contents(&self) -> &[u8] {
        // SAFETY: the mapping lasts as long as the buffer, and whoever submits commands keeps off what they write.
        unsafe { std::slice::from_raw_parts(self.start, self.buffer.bytes) }
    }

    pub fn contents_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above, and this is the only reference.
        unsafe { std::slice::from_raw_parts_mut(self.start, self.buffer.bytes) }
    }
}
