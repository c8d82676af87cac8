//! The little of Vulkan that the scan needs: a device, buffers, kernels and one list of commands.
//!
//! Every failure is returned, never a panic, and nothing here allocates during a pass.
#![allow(unsafe_code)]

mod buffer;
mod commands;
mod kernel;

use ash::khr::push_descriptor;
use ash::vk;
pub use buffer::{Buffer, HostBuffer};
pub use commands::{Commands, Recording};
pub use kernel::Kernel;

use crate::CardError;

/// Which kind of Vulkan device to use. One is never taken for the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Driver {
    /// A graphics card: the one with the most memory, separate cards first.
    Card,
    /// A driver that runs on the processor, for tests.
    Software,
}

pub struct Device {
    pub name: String,
    /// Bytes of its own memory.
    pub memory_bytes: usize,
    /// The most bytes that a kernel can be given in one buffer.
    pub largest_buffer: usize,
    /// The most blocks of threads along one axis of a dispatch.
    pub most_blocks: usize,
    raw: ash::Device,
    push: push_descriptor::Device,
    queue_family: u32,
    memory: vk::PhysicalDeviceMemoryProperties,
    _instance: Instance,
}

struct Instance {
    raw: ash::Instance,
    _loader: ash::Entry,
}

struct Candidate {
    raw: vk::PhysicalDevice,
    name: String,
    properties: vk::PhysicalDeviceProperties,
    memory: vk::PhysicalDeviceMemoryProperties,
}

impl Device {
    pub fn open(driver: Driver) -> Result<Self, CardError> {
        let instance = Instance::new(driver)?;
        let chosen = choose(instance.candidates(), driver)?;
        let unsupported = || CardError::Unsupported(chosen.name.clone());
        if chosen.properties.api_version < vk::API_VERSION_1_2 {
            return Err(unsupported());
        }
        // SAFETY: the candidate is this instance's.
        let families = unsafe { instance.raw.get_physical_device_queue_family_properties(chosen.raw) };
        let computes = |family: &vk::QueueFamilyProperties| family.queue_flags.contains(vk::QueueFlags::COMPUTE);
        let queue_family = families.iter().position(computes).ok_or_else(unsupported)? as u32;

        let queues = [vk::DeviceQueueCreateInfo::default().queue_family_index(queue_family).queue_priorities(&[1.0])];
        let extensions = [push_descriptor::NAME.as_ptr()];
        let mut features = vk::PhysicalDeviceVulkan12Features::default()
            .vulkan_memory_model(true)
            .vulkan_memory_model_device_scope(true);
        let wanted = vk::DeviceCreateInfo::default()
            .queue_create_infos(&queues)
            .enabled_extension_names(&extensions)
            .push_next(&mut features);
        // SAFETY: as above, and all that `wanted` points to is alive.
        let raw = match unsafe { instance.raw.create_device(chosen.raw, &wanted, None) } {
            Err(vk::Result::ERROR_EXTENSION_NOT_PRESENT | vk::Result::ERROR_FEATURE_NOT_PRESENT) => Err(unsupported()),
            other => other.map_err(CardError::from),
        }?;
        let limits = chosen.properties.limits;
        Ok(Self {
            memory_bytes: chosen.memory_bytes(),
            largest_buffer: limits.max_storage_buffer_range as usize,
            most_blocks: limits.max_compute_work_group_count[0] as usize,
            name: chosen.name,
            push: push_descriptor::Device::new(&instance.raw, &raw),
            raw,
            queue_family,
            memory: chosen.memory,
            _instance: instance,
        })
    }

    /// Called before anything is destroyed, so that nothing goes while the card uses it. A lost card uses nothing.
    fn wait_until_idle(&self) {
        // SAFETY: one thread at a time uses a device, since only `Memory` holds one.
        _ = unsafe { self.raw.device_wait_idle() };
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        // SAFETY: all that was made from the device held a reference to it, and is gone.
        unsafe { self.raw.destroy_device(None) };
    }
}

impl Instance {
    fn new(driver: Driver) -> Result<Self, CardError> {
        // SAFETY: this loads the system's own Vulkan library, which is kept for as long as the instance.
        let loader = unsafe { ash::Entry::load() }.map_err(|error| CardError::NoLoader(error.to_string()))?;
        let application = vk::ApplicationInfo::default().api_version(vk::API_VERSION_1_2);
        let wanted = vk::InstanceCreateInfo::default().application_info(&application);
        // SAFETY: all that `wanted` points to is alive.
        match unsafe { loader.create_instance(&wanted, None) } {
            Ok(raw) => Ok(Self { raw, _loader: loader }),
            Err(vk::Result::ERROR_INCOMPATIBLE_DRIVER) if driver == Driver::Card => Err(CardError::NoCard),
            Err(vk::Result::ERROR_INCOMPATIBLE_DRIVER) => Err(CardError::NoSoftware),
            Err(error) => Err(error.into()),
        }
    }

    fn candidates(&self) -> Vec<Candidate> {
        let describe = |raw| {
            // SAFETY: the device is this instance's.
            let (properties, memory) = unsafe {
                (self.raw.get_physical_device_properties(raw), self.raw.get_physical_device_memory_properties(raw))
            };
            let name = properties.device_name_as_c_str().unwrap_or_default().to_string_lossy().into_owned();
            Candidate { raw, name, properties, memory }
        };
        // SAFETY: the instance is alive. Drivers that find no card of theirs make this fail.
        unsafe { self.raw.enumerate_physical_devices() }.unwrap_or_default().into_iter().map(describe).collect()
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        // SAFETY: a device owns its instance, and is destroyed first.
        unsafe { self.raw.destroy_instance(None) };
    }
}

impl Candidate {
    fn is(&self, kind: vk::PhysicalDeviceType) -> bool {
        self.properties.device_type == kind
    }

    fn memory_bytes(&self) -> usize {
        let heaps = self.memory.memory_heaps_as_slice().iter();
        let own = heaps.filter(|heap| heap.flags.contains(vk::MemoryHeapFlags::DEVICE_LOCAL));
        own.map(|heap| heap.size as usize).max().unwrap_or(0)
    }
}

fn choose(candidates: Vec<Candidate>, driver: Driver) -> Result<Candidate, CardError> {
    let (mut software, cards): (Vec<_>, Vec<_>) =
        candidates.into_iter().partition(|candidate| candidate.is(vk::PhysicalDeviceType::CPU));
    if driver == Driver::Software {
        return software.pop().ok_or(CardError::NoSoftware);
    }
    let best =
        cards.into_iter().max_by_key(|card| (card.is(vk::PhysicalDeviceType::DISCRETE_GPU), card.memory_bytes()));
    best.ok_or_else(|| software.pop().map_or(CardError::NoCard, |software| CardError::OnlySoftware(software.name)))
}
