//! Distribution of volumes over load threads.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::Instant;

use futures::future::{join_all, try_join_all};
use qblock_nbd::Address;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::runtime::{Builder, Runtime};

use crate::content::ContentGenerator;
use crate::report::Recorder;
use crate::volume::VerifiedVolume;
use crate::worker::{PhaseRun, fill_volumes, verify_volumes};
use crate::{LoadError, Phase, PhaseReport};

/// An export that reads as zeros and that nothing else writes to.
#[derive(Clone, Debug)]
pub struct Target {
    pub address: Address,
    pub export_name: String,
}

/// Holds one connection per target. Its methods block, so they must not run inside a runtime.
pub struct LoadGenerator {
    workers: Vec<(Runtime, Worker)>,
}

struct Worker {
    index: usize,
    volumes: Vec<VerifiedVolume>,
    random: SmallRng,
}

impl LoadGenerator {
    pub fn connect(targets: &[Target], thread_count: usize, seed: u64) -> Result<Self, LoadError> {
        let content = Arc::new(ContentGenerator::new(seed));
        Self::connect_volumes(targets, thread_count, seed, async |index, target| {
            VerifiedVolume::connect(index, target, content.clone()).await
        })
    }

    /// Connects to `targets`, which must be clones of this generator's first volume as it is now.
    pub fn connect_clones(
        &self,
        targets: &[Target],
        thread_count: usize,
        seed: u64,
    ) -> Result<Self, LoadError> {
        let (_, first_worker) = &self.workers[0];
        let image = first_worker.volumes[0].to_image();
        Self::connect_volumes(targets, thread_count, seed, async |index, target| {
            VerifiedVolume::connect_clone(index, target, &image).await
        })
    }

    fn connect_volumes(
        targets: &[Target],
        thread_count: usize,
        seed: u64,
        connect_volume: impl AsyncFn(usize, &Target) -> Result<VerifiedVolume, LoadError> + Sync,
    ) -> Result<Self, LoadError> {
        let thread_count = thread_count.max(1).min(targets.len());
        let mut random = SmallRng::seed_from_u64(seed);
        let mut generator = Self { workers: Vec::new() };
        for index in 0..thread_count {
            let worker =
                Worker { index, volumes: Vec::new(), random: SmallRng::from_rng(&mut random) };
            generator.workers.push((Builder::new_current_thread().enable_all().build()?, worker));
        }
        generator.run_workers(async |worker| {
            let targets = targets.iter().enumerate().skip(worker.index).step_by(thread_count);
            let volumes = targets.map(|(index, target)| connect_volume(index, target));
            worker.volumes = try_join_all(volumes).await?;
            Ok(())
        })?;
        Ok(generator)
    }

    /// Writes the next `fraction` of every volume sequentially.
    pub fn fill_volumes(&mut self, fraction: f64) -> Result<(), LoadError> {
        self.run_workers(async |worker| fill_volumes(&worker.volumes, fraction).await).map(drop)
    }

    /// Writes the first page of all volumes at once, which makes their gateways attach them.
    pub fn attach_volumes(&mut self) -> Result<(), LoadError> {
        self.run_workers(async |worker| {
            try_join_all(worker.volumes.iter().map(|volume| volume.write_pages(0..1))).await
        })
        .map(drop)
    }

    /// Reads and verifies every page of every volume.
    pub fn verify_volumes(&mut self) -> Result<(), LoadError> {
        self.run_workers(async |worker| verify_volumes(&worker.volumes).await).map(drop)
    }

    /// Counts error replies in the report. Fails on wrong data or a broken connection.
    pub fn run_phase(&mut self, phase: Phase) -> Result<PhaseReport, LoadError> {
        self.run_phase_until(phase, &AtomicBool::new(false))
    }

    /// Like [`Self::run_phase`], but also ends once `is_stopped` is set.
    pub fn run_phase_until(
        &mut self,
        phase: Phase,
        is_stopped: &AtomicBool,
    ) -> Result<PhaseReport, LoadError> {
        let volumes = self.workers.iter().flat_map(|(_, worker)| &worker.volumes);
        let total_weight =
            volumes.map(|volume| phase.workload.get_volume_weight(volume.volume_index)).sum();
        let start_time = Instant::now();
        let recorders = self.run_workers(async |Worker { volumes, random, .. }| {
            let run = PhaseRun {
                volumes,
                phase,
                total_weight,
                start_time,
                is_stopped,
                recorder: Recorder::default().into(),
            };
            run.send_requests(random).await?;
            Ok(run.recorder.into_inner())
        })?;
        let recorder = recorders.into_iter().fold(Recorder::default(), Recorder::merge);
        Ok(recorder.into_report(phase, start_time.elapsed()))
    }

    /// Ends every connection and waits until the server has closed it.
    pub fn disconnect(mut self) -> Result<(), LoadError> {
        self.run_workers(async |worker| {
            Ok(join_all(worker.volumes.iter().map(VerifiedVolume::disconnect)).await)
        })
        .map(drop)
    }

    fn run_workers<T: Send>(
        &mut self,
        task: impl AsyncFn(&mut Worker) -> Result<T, LoadError> + Sync,
    ) -> Result<Vec<T>, LoadError> {
        thread::scope(|scope| {
            let threads: Vec<_> = (self.workers.iter_mut())
                .map(|(runtime, worker)| scope.spawn(|| runtime.block_on(task(worker))))
                .collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("a load thread panicked"))
                .collect()
        })
    }
}
