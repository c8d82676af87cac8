#![allow(unsafe_code)]
// tune THREADS STRIPES ROUNDS batches(,) config...   config: k=v,k=v
use lanternfold_field::*;
use memmap2::MmapMut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{sync::Barrier, thread, time::Instant};
fn main() {
    let a: Vec<String> = std::env::args().skip(1).collect();
    let n = |i: usize| a[i].parse::<usize>().unwrap();
    let (threads, stripes, rounds) = (n(0), n(1), n(2));
    let batches: Vec<usize> = a[3].split(',').map(|x| x.parse().unwrap()).collect();
    let names = ["cache", "ahead", "hint", "huge", "from", "rows", "x", "y", "z", "w", "band", "stride", "hot"];
    let mut def: Vec<usize> = (0..10).map(|i| KNOBS.get(i)).collect();
    def.extend([2304, 262656, 0]);
    let cfgs: Vec<Vec<usize>> = a[4..]
        .iter()
        .map(|c| {
            let mut k = def.clone();
            for kv in c.split(',') {
                if let Some((x, v)) = kv.split_once('=') {
                    k[names.iter().position(|n| *n == x).unwrap()] = v.parse().unwrap();
                }
            }
            k
        })
        .collect();
    let mut shard = MmapMut::map_anon(stripes * 270000).unwrap();
    _ = shard.advise(memmap2::Advice::HugePage);
    thread::scope(|s| {
        for p in shard.chunks_mut(256 << 20) {
            s.spawn(move || {
                let mut x = p.as_ptr() as u64;
                for w in p.chunks_exact_mut(8) {
                    x = x.wrapping_mul(6364136223846793005).wrapping_add(1);
                    w.copy_from_slice(&(x ^ x >> 29).to_le_bytes());
                }
            });
        }
    });
    let (bar, next) = (Barrier::new(threads), AtomicUsize::new(0));
    let lists: &Vec<Vec<Vec<u8>>> =
        &(0..256).map(|q| (0..6).map(|l| shard[(q * 6 + l) * stripes..][..stripes].to_vec()).collect()).collect();
    let picks: &Vec<u32> = &(0..stripes as u32).collect();
    let shard = &shard[..];
    let next2 = &AtomicUsize::new(0);
    let res: Vec<Vec<Vec<f64>>> = thread::scope(|s| {
        let hs: Vec<_> = (0..threads)
            .map(|t| {
                let (bar, next, cfgs, batches) = (&bar, &next, &cfgs, &batches);
                s.spawn(move || {
                    let mut out = vec![vec![]; cfgs.len() * batches.len()];
                    let mut sums = vec![0u8; 256 * 44000];
                    for _ in 0..rounds {
                        for (b, &batch) in batches.iter().enumerate() {
                            for (c, k) in cfgs.iter().enumerate() {
                                bar.wait();
                                if t == 0 {
                                    (0..10).for_each(|i| KNOBS.0[i].store(k[i], Relaxed));
                                }
                                bar.wait();
                                let (start, mut bytes, band) = (Instant::now(), 0, k[10]);
                                while start.elapsed().as_millis() < 12 {
                                    if k[12] == 2 {
                                        let at = next.fetch_add(1, Relaxed) * 7919 % (shard.len() >> 21) << 21;
                                        unsafe { seq(&shard[at..][..1 << 21]) };
                                        bytes += 1 << 21;
                                        continue;
                                    }
                                    if k[12] == 3 {
                                        unsafe { peak() };
                                        bytes += 100000 * 16 * 4096 / 24 / batch;
                                        continue;
                                    }
                                    let at = next.fetch_add(band, Relaxed) % (262144 - band) / 128 * 128;
                                    let rows = if k[9] > 0 { k[9] } else { stripes };
                                    let first = if k[9] > 0 { next2.fetch_add(rows, Relaxed) } else { 0 };
                                    let inputs: Vec<&[u8]> = (0..rows)
                                        .map(|r| (r + first) % stripes)
                                        .map(|r| {
                                            &shard[if k[12] == 1 { r % 8 * 2368 } else { r * k[11] + at }..][..band]
                                        })
                                        .collect();
                                    let o = sums.as_ptr().align_offset(64);
                                    let mut outputs: Vec<&mut [u8]> = sums[o..].chunks_mut(band).take(batch).collect();
                                    multiply_add_picked(
                                        &lists[..batch].iter().map(|l| &l[at / 43776][..]).collect::<Vec<_>>(),
                                        picks,
                                        &inputs,
                                        &mut outputs,
                                    );
                                    bytes += band * rows;
                                }
                                out[c * batches.len() + b].push(bytes as f64 / start.elapsed().as_secs_f64());
                            }
                        }
                    }
                    out
                })
            })
            .collect();
        hs.into_iter().map(|h| h.join().unwrap()).collect()
    });
    println!("{:32}{}", "ms/4.4GB", batches.iter().map(|b| format!("{b:6}")).collect::<String>());
    for c in 0..cfgs.len() {
        print!("{:32}", a[4 + c]);
        for b in 0..batches.len() {
            let mut v: Vec<f64> =
                (0..rounds).map(|r| res.iter().map(|t| t[c * batches.len() + b][r]).sum::<f64>()).collect();
            v.sort_by(f64::total_cmp);
            print!("{:6.0}", 4.38e12 / v[rounds / 2] * threads as f64 / 8.0);
        }
        println!();
    }
}

use std::arch::x86_64::*;
#[target_feature(enable = "avx512f")]
unsafe fn seq(s: &[u8]) {
    let mut a = _mm512_setzero_si512();
    for c in s.chunks_exact(64) {
        a = _mm512_xor_si512(a, unsafe { _mm512_loadu_si512(c.as_ptr().cast()) });
    }
    std::hint::black_box(a);
}
#[target_feature(enable = "avx512f,gfni")]
unsafe fn peak() {
    unsafe {
        std::arch::asm!("2:", ".irp r,0,1,2,3,4,5,6,7", "vgf2p8affineqb zmm10,zmm8,zmm9,0", "vgf2p8affineqb zmm11,zmm9,zmm8,0", "vpternlogq zmm\\r,zmm10,zmm11,0x96", ".endr", "dec rcx", "jnz 2b", inout("rcx") 100000u64 => _, clobber_abi("C"));
    }
}
