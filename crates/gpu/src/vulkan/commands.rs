use std::sync::Arc;

use ash::vk;

use super::{Buffer, Device, Kernel};
use crate::CardError;

/// One list of commands, which is recorded, submitted and waited for, again and again.
pub struct Commands {
    device: Arc<Device>,
    pool: vk::CommandPool,
    list: vk::CommandBuffer,
    done: vk::Fence,
    is_running: bool,
    #[cfg(test)]
    pub lists_until_lost: usize,
}

/// A list that is being recorded. Its commands may overlap on the card, unless a barrier parts them.
pub struct Recording<'a>(&'a mut Commands);

impl Commands {
    pub fn new(device: &Arc<Device>) -> Result<Self, CardError> {
        let mut commands = Self {
            device: device.clone(),
            pool: vk::CommandPool::null(),
            list: vk::CommandBuffer::null(),
            done: vk::Fence::null(),
            is_running: false,
            #[cfg(test)]
            lists_until_lost: usize::MAX,
        };
        // SAFETY: every handle is this device's.
        unsafe {
            let pool = vk::CommandPoolCreateInfo::default().queue_family_index(device.queue_family);
            commands.pool = device.raw.create_command_pool(&pool, None)?;
            let list = vk::CommandBufferAllocateInfo::default().command_pool(commands.pool).command_buffer_count(1);
            commands.list = device.raw.allocate_command_buffers(&list)?[0];
            commands.done = device.raw.create_fence(&vk::FenceCreateInfo::default(), None)?;
        }
        Ok(commands)
    }

    pub fn is_running(&self) -> bool {
        self.is_running
    }

    pub fn record(&mut self) -> Result<Recording<'_>, CardError> {
        assert!(!self.is_running, "a list is waited for before the next is recorded");
        let once = vk::CommandBufferBeginInfo::default().flags(vk::CommandBufferUsageFlags::ONE_TIME_SUBMIT);
        // SAFETY: the list is not running.
        unsafe {
            self.device.raw.reset_command_pool(self.pool, vk::CommandPoolResetFlags::empty())?;
            self.device.raw.begin_command_buffer(self.list, &once)?;
        }
        Ok(Recording(self))
    }

    /// Returns once the list has run. It has no time limit of its own: a driver reports a card that hangs as lost.
    pub fn wait(&mut self) -> Result<(), CardError> {
        assert!(self.is_running, "a list is submitted before it is waited for");
        #[cfg(test)]
        {
            self.lists_until_lost = self.lists_until_lost.checked_sub(1).ok_or(vk::Result::ERROR_DEVICE_LOST)?;
        }
        // SAFETY: the fence is this device's, and is reset only once it has been signalled.
        unsafe {
            self.device.raw.wait_for_fences(&[self.done], true, u64::MAX)?;
            self.device.raw.reset_fences(&[self.done])?;
        }
        self.is_running = false;
        Ok(())
    }
}

impl Recording<'_> {
    /// Copies the first `bytes` of one buffer to the start of another.
    pub fn copy(&mut self, from: &Buffer, to: &Buffer, bytes: usize) {
        assert!(bytes <= from.bytes().min(to.bytes()), "a copy lies inside both buffers");
        if bytes > 0 {
            let region = vk::BufferCopy::default().size(bytes as u64);
            // SAFETY: the list is being recorded, and the region was checked.
            unsafe { self.0.device.raw.cmd_copy_buffer(self.0.list, from.raw, to.raw, &[region]) };
        }
    }

    /// Runs a kernel in so many blocks along two axes.
    ///
    /// # Safety
    ///
    /// The buffers must be those that the kernel takes, and it must stay inside them: nothing checks its indices.
    pub unsafe fn dispatch(&mut self, kernel: &Kernel, buffers: &[&Buffer], [x, y]: [usize; 2]) {
        let whole = |buffer: &&Buffer| [vk::DescriptorBufferInfo::default().buffer(buffer.raw).range(vk::WHOLE_SIZE)];
        // Any buffer will do for CubeCL's extra one.
        let ranges: Vec<_> = buffers.iter().chain(&buffers[..1]).map(whole).collect();
        let mut writes = Vec::with_capacity(ranges.len());
        for (number, range) in (0..).zip(&ranges) {
            let write = vk::WriteDescriptorSet::default().descriptor_type(vk::DescriptorType::STORAGE_BUFFER);
            writes.push(write.dst_binding(number).buffer_info(range));
        }
        let (Commands { device, list, .. }, compute) = (&*self.0, vk::PipelineBindPoint::COMPUTE);
        // SAFETY: the list is being recorded, and the caller vouches for the rest.
        unsafe {
            device.raw.cmd_bind_pipeline(*list, compute, kernel.pipeline);
            device.push.cmd_push_descriptor_set(*list, compute, kernel.layout, 0, &writes);
            device.raw.cmd_dispatch(*list, x as u32, y as u32, 1);
        }
    }

    /// Later commands, later lists and the host see all that was written before this.
    pub fn barrier(&mut self) {
        use vk::{AccessFlags as Access, PipelineStageFlags as Stage};
        let (card, writes) = (Stage::COMPUTE_SHADER | Stage::TRANSFER, Access::SHADER_WRITE | Access::TRANSFER_WRITE);
        let reads = Access::SHADER_READ | Access::TRANSFER_READ | Access::HOST_READ;
        let barrier = [vk::MemoryBarrier::default().src_access_mask(writes).dst_access_mask(reads | writes)];
        let (Commands { device, list, .. }, flags) = (&*self.0, vk::DependencyFlags::empty());
        // SAFETY: the list is being recorded.
        unsafe { device.raw.cmd_pipeline_barrier(*list, card, card | Stage::HOST, flags, &barrier, &[], &[]) };
    }

    /// Ends the list with a barrier, and starts it.
    ///
    /// # Safety
    ///
    /// Its buffers must still exist. Until [`Commands::wait`] returns, the host must neither write to any of them nor
    /// read those that the list writes.
    pub unsafe fn submit(mut self) -> Result<(), CardError> {
        self.barrier();
        let Commands { device, list, done, is_running, .. } = self.0;
        let lists = [*list];
        // SAFETY: the list is being recorded, the fence is not signalled, and only this list uses the queue.
        unsafe {
            device.raw.end_command_buffer(*list)?;
            let queue = device.raw.get_device_queue(device.queue_family, 0);
            device.raw.queue_submit(queue, &[vk::SubmitInfo::default().command_buffers(&lists)], *done)?;
        }
        *is_running = true;
        Ok(())
    }
}

impl Drop for Commands {
    fn drop(&mut self) {
        self.device.wait_until_idle();
        // SAFETY: both are ours, and the card is idle. Destroying a null handle does nothing.
        unsafe {
            self.device.raw.destroy_fence(self.done, None);
            self.device.raw.destroy_command_pool(self.pool, None);
        }
    }
}
