# The first version's figures

The tag `first-version`, commit `18e63bec542beec7f8ddfc76deb05722685476a3`, is the first that settles trades on a replicated
cluster. Nothing in it was tuned. Later speed work is measured against it.

**Machine.** A virtual machine with 32 AMD EPYC cores and ext4 on a virtual disk, running nothing else; its host has other tenants.
Three nodes, 12 kernels of three replicas and the generator were confined together to 12 cores, over loopback, with syncs on.
30,000 firms and 200,000 contracts (30,000 for `single`); a tenth of requests are reads, except in `single`.

    apt-get update      # with stale package lists, this commit fetches a WebAssembly compiler that is too old
    cargo xtask build
    for workload in half-uniform half-clearing relay single; do
        bench/run $workload --build . --cores 12 --seconds 8
    done

Three runs, alternating with another build, each with fresh seeds. Every answer and the final books were right in all of them.

| | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| **Uniform**, saturated: settlements a second | 20,512 | 21,785 | 22,629 | **21,785** |
| CPU for each, us | 533 | 503 | 484 | 503 |
| At half of that: settlements a second | 10,272 | 10,906 | 11,282 | 10,906 |
| p50, ms | 35.8 | 29.6 | 30.2 | **30.2** |
| p99, ms | 272 | 266 | 196 | **266** |
| CPU for each, us | 952 | 884 | 854 | 884 |
| **Clearing**, saturated: settlements a second | 21,518 | 23,368 | 23,326 | **23,326** |
| CPU for each, us | 504 | 459 | 458 | 459 |
| At half of that: settlements a second | 10,776 | 11,711 | 11,646 | 11,646 |
| p50, ms | 28.7 | 31.4 | 32.3 | **31.4** |
| p99, ms | 140 | 182 | 146 | **146** |
| CPU for each, us | 879 | 821 | 826 | 826 |
| **Relay** through 12 kernels, replied hop by hop: p50, ms | 26.9 | 23.9 | 26.8 | **26.8** |
| p99, ms | 30.7 | 27.3 | 29.6 | 29.6 |
| Forwarded: p50, ms | 14.7 | 13.0 | 14.6 | **14.6** |
| p99, ms | 17.0 | 15.1 | 16.5 | 16.5 |
| **Single** client: settlements a second | 170 | 189 | 176 | 176 |
| p50, ms | 5.79 | 5.22 | 5.66 | **5.66** |
| p99, ms | 7.36 | 6.43 | 6.82 | **6.82** |
| CPU for each, ms | 11.4 | 10.1 | 11.1 | 11.1 |

**Reading them.**

- Half the load is nowhere near half the CPU. The nodes kept 11 of the 12 cores busy at saturation, 9.6 at half, and 1.9 for a
  single client. Batches shrink as load falls, so most of the cost seems to go with the batch and not with the trade, and the
  waits at half are those of a machine that is nearly full.
- Runs differ by 10% in throughput and by up to 40% in p99. A smaller change is not a result.
- Each run's half is half of its own saturation. To compare waits with a faster build, give both the same `--rate`.
- Eight seconds is short: these say nothing of long runs, or of state that has grown.
