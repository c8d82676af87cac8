use std::sync::Arc;

use ash::vk;

use super::Device;
use crate::CardError;

/// A kernel that the driver has compiled for its card.
pub struct Kernel {
    device: Arc<Device>,
    module: vk::ShaderModule,
    bindings: vk::DescriptorSetLayout,
    pub(super) layout: vk::PipelineLayout,
    pub(super) pipeline: vk::Pipeline,
}

impl Kernel {
    /// # Safety
    ///
    /// `spirv` must be a valid kernel named `main`, which takes this many buffers.
    pub unsafe fn new(device: &Arc<Device>, spirv: &[u8], buffers: u32) -> Result<Self, CardError> {
        let words: Vec<u32> = spirv.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word)).collect();
        let binding = |number| {
            vk::DescriptorSetLayoutBinding::default()
                .binding(number)
                .descriptor_type(vk::DescriptorType::STORAGE_BUFFER)
                .descriptor_count(1)
                .stage_flags(vk::ShaderStageFlags::COMPUTE)
        };
        // CubeCL declares one more, for the arrays' lengths, which our kernels never read.
        let bindings: Vec<_> = (0..=buffers).map(binding).collect();
        let bindings = vk::DescriptorSetLayoutCreateInfo::default()
            .flags(vk::DescriptorSetLayoutCreateFlags::PUSH_DESCRIPTOR_KHR)
            .bindings(&bindings);

        // Built up in place, so that a failure drops what has been made.
        let mut kernel = Self {
            device: device.clone(),
            module: vk::ShaderModule::null(),
            bindings: vk::DescriptorSetLayout::null(),
            layout: vk::PipelineLayout::null(),
            pipeline: vk::Pipeline::null(),
        };
        // SAFETY: every handle is this device's, and the caller vouches for the code.
        unsafe {
            let raw = &device.raw;
            kernel.module = raw.create_shader_module(&vk::ShaderModuleCreateInfo::default().code(&words), None)?;
            kernel.bindings = raw.create_descriptor_set_layout(&bindings, None)?;
            let sets = [kernel.bindings];
            kernel.layout =
                raw.create_pipeline_layout(&vk::PipelineLayoutCreateInfo::default().set_layouts(&sets), None)?;
            let stage = vk::PipelineShaderStageCreateInfo::default()
                .stage(vk::ShaderStageFlags::COMPUTE)
                .module(kernel.module)
                .name(c"main");
            let wanted = [vk::ComputePipelineCreateInfo::default().stage(stage).layout(kernel.layout)];
            let pipelines = raw.create_compute_pipelines(vk::PipelineCache::null(), &wanted, None);
            kernel.pipeline = pipelines.map_err(|(_, error)| error)?[0];
        }
        Ok(kernel)
    }
}

impl Drop for Kernel {
    fn drop(&mut self) {
        self.device.wait_until_idle();
        // SAFETY: all are ours, and the card is idle. Destroying a null handle does nothing.
        unsafe {
            self.device.raw.destroy_pipeline(self.pipeline, None);
            self.device.raw.destroy_pipeline_layout(self.layout, None);
            self.device.raw.destroy_descriptor_set_layout(self.bindings, None);
            self.device.raw.destroy_shader_module(self.module, None);
        }
    }
}
