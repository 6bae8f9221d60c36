# Every run of the comparison with two releases

[The comparison](every-load-against-two-releases.md) says how these were made. Each cell has three runs, in order.

The rows marked *first* are from before the table of descriptors was grown, in the node or in the simulator. That build had enrolment in rounds, and the hash maps that were then
dropped. a3a1a41 ran four scenarios at a time, beside two large benchmarks. Single runs on a busy machine came before all of these. They served only to pick what to profile, and are left out.

## Shapes

| Load | Build | Ingest, CPU s | Warm wave, CPU s | Cold wave, CPU s | Warm p99, ms | Cold p99, ms | Commit p99 warm, ms | Commit p99 cold, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `big-rows` | ad2855b, first | 1.42, 1.66, 1.65 | 1.22, 1.5, 1.18 | 1.25, 1.26, 1.41 | 101, 117, 104 | 103, 100, 115 | 360, 365, 233 | 232, 352, 220 |
|  | ad2855b | 1.91, 1.82, 1.67 | 1.3, 1.2, 1.18 | 1.23, 1.19, 1.26 | 94, 113, 109 | 109, 115, 137 | 326, 258, 234 | 354, 252, 233 |
|  | 5e751ae, first | 3.1, 2.7, 2.6 | 2.5, 2.6, 2.6 | 2.5, 2.9, 2.8 | 183, 166, 136 | 198, 191, 155 | 255, 426, 260 | 234, 223, 239 |
|  | 5e751ae | 3.3, 3.1, 2.8 | 2.6, 2.6, 2.6 | 2.9, 2.7, 2.9 | 166, 163, 166 | 193, 194, 177 | 247, 246, 434 | 258, 249, 221 |
|  | first | 2.1, 2.4, 2.4 | 1.8, 1.81, 1.79 | 2.1, 1.91, 1.91 | 150, 139, 131 | 161, 168, 162 | 219, 203, 239 | 226, 236, 211 |
|  | 26db54b | 2.1, 2.1, 2.3 | 1.96, 2.2, 2.1 | 2.2, 2.8, 1.85 | 139, 171, 120 | 140, 158, 130 | 279, 238, 210 | 245, 410, 219 |
| `claims` | ad2855b, first | 2.3, 2.4, 2.2 | 3, 2.7, 2.9 | 3.2, 2.9, 3.1 | 55, 52, 60 | 113, 59, 84 | 19, 19, 20 | 23, 22, 21 |
|  | ad2855b | 2.5, 2.1, 2.4 | 2.9, 2.8, 3 | 3.1, 2.9, 3.2 | 47, 41, 45 | 64, 58, 70 | 15, 21, 20 | 16, 16, 16 |
|  | 5e751ae, first | 2.6, 2.6, 2.5 | 4, 3.9, 3.9 | 4.1, 4, 3.7 | 58, 60, 65 | 78, 92, 81 | 22, 24, 22 | 19, 21, 17 |
|  | 5e751ae | 2.7, 2.5, 2.5 | 4.1, 4, 4.1 | 4.1, 3.9, 4 | 29, 41, 38 | 72, 65, 64 | 22, 22, 25 | 22, 17, 16 |
|  | first | 2, 2.3, 1.99 | 3.4, 3.2, 3.2 | 3.1, 3.3, 3.3 | 57, 54, 54 | 68, 50, 70 | 24, 24, 20 | 18, 19, 21 |
|  | 26db54b | 1.8, 2.1, 1.67 | 3.1, 3.1, 3 | 3.2, 3.3, 3 | 13, 13, 11 | 23, 33, 18 | 19, 17, 18 | 21, 18, 15 |
| `fieldline` | ad2855b, first | 2.6, 2.2, 2.7 | 2.7, 2.5, 2.7 | 3.3, 2.9, 2.9 | 53, 52, 51 | 72, 59, 68 | 19, 24, 17 | 18, 17, 20 |
|  | ad2855b | 2.8, 2.7, 2.8 | 2.5, 2.7, 3.1 | 2.8, 2.9, 3.4 | 35, 30, 41 | 35, 56, 61 | 15, 16, 15 | 13, 14, 20 |
|  | 5e751ae, first | 2.6, 2.2, 2.8 | 3.6, 3.3, 3.8 | 3.9, 3.5, 3.7 | 55, 54, 58 | 71, 66, 66 | 24, 18, 23 | 18, 17, 16 |
|  | 5e751ae | 2.4, 2.7, 2.6 | 3.6, 3.7, 4.3 | 3.7, 3.6, 4.4 | 45, 36, 46 | 48, 60, 70 | 17, 16, 21 | 14, 17, 18 |
|  | first | 2.4, 1.96, 2.3 | 3.4, 3.3, 3.1 | 3.2, 3.1, 3.3 | 49, 53, 55 | 51, 61, 53 | 19, 20, 18 | 18, 21, 17 |
|  | 26db54b | 1.77, 2.2, 2.2 | 3.4, 3.9, 3.3 | 3.2, 3.7, 3.2 | 14, 15, 17 | 14, 33, 17 | 16, 15, 20 | 21, 15, 14 |
| `global` | ad2855b, first | 3.2, 3.4, 3 | 0.91, 0.95, 0.81 | 0.75, 0.85, 0.82 | 34, 88, 58 | 60, 64, 49 | 26, 29, 49 | 18, 51, 19 |
|  | ad2855b | 3.1, 3.1, 3.5 | 0.99, 1.02, 0.98 | 0.8, 0.87, 0.9 | 47, 148, 80 | 51, 127, 47 | 21, 153, 36 | 21, 26, 40 |
|  | 5e751ae, first | 3.5, 3.8, 3.9 | 1.48, 1.66, 1.46 | 1.52, 1.61, 1.51 | 68, 41, 81 | 69, 83, 61 | 50, 33, 22 | 25, 24, 25 |
|  | 5e751ae | 2.8, 4.2, 4.6 | 1.55, 1.59, 1.64 | 1.76, 1.7, 1.72 | 84, 116, 136 | 94, 79, 53 | 101, 64, 65 | 62, 37, 29 |
|  | first | 2.4, 2.5, 2.7 | 1.45, 1.5, 1.52 | 1.56, 1.75, 1.63 | 107, 75, 108 | 119, 95, 53 | 27, 25, 27 | 45, 60, 28 |
|  | 26db54b | 2.4, 2.9, 2.5 | 1.39, 1.37, 1.45 | 1.6, 1.68, 1.43 | 97, 54, 178 | 83, 100, 108 | 50, 29, 31 | 29, 39, 29 |
| `many-buckets` | ad2855b, first | 1.81, 1.96, 1.91 | 0.92, 0.98, 0.97 | 0.99, 1.17, 1.14 | 26, 22, 30 | 42, 39, 50 | 21, 16, 34 | 13, 28, 30 |
|  | ad2855b | 2.1, 2, 2.1 | 1.05, 0.96, 0.97 | 1.16, 1.08, 1.13 | 25, 27, 21 | 51, 28, 38 | 34, 17, 24 | 37, 19, 23 |
|  | 5e751ae, first | 2.2, 2, 2.3 | 1.19, 1.25, 1.3 | 1.39, 1.4, 1.36 | 24, 34, 28 | 64, 95, 98 | 19, 27, 28 | 36, 30, 33 |
|  | 5e751ae | 2.5, 2.1, 2.2 | 1.37, 1.32, 1.26 | 1.46, 1.38, 1.42 | 33, 25, 29 | 73, 102, 122 | 30, 26, 22 | 25, 30, 25 |
|  | first | 1.93, 1.86, 1.93 | 1.23, 1.13, 1.31 | 1.37, 1.32, 1.39 | 22, 26, 29 | 52, 51, 62 | 15, 11, 16 | 17, 17, 20 |
|  | 26db54b | 1.6, 1.69, 1.96 | 1.13, 1.32, 1.16 | 1.32, 1.39, 1.21 | 20, 28, 23 | 54, 69, 49 | 12, 18, 13 | 18, 19, 13 |
| `nested` | ad2855b, first | 2.5, 2.2, 2.1 | 3.3, 3.5, 3.4 | 3.6, 3.7, 3.5 | 55, 67, 57 | 56, 82, 73 | 24, 28, 24 | 17, 23, 21 |
|  | ad2855b | 2.7, 2.5, 2.5 | 3.6, 3.4, 3.4 | 3.6, 3.9, 3.9 | 39, 42, 50 | 63, 87, 88 | 24, 23, 16 | 19, 20, 19 |
|  | 5e751ae, first | 2.4, 2.8, 2.4 | 4.9, 4.9, 4.3 | 5.1, 4.8, 4.6 | 68, 51, 58 | 94, 82, 92 | 25, 25, 21 | 25, 22, 30 |
|  | 5e751ae | 2.5, 2.5, 2.4 | 4.7, 4.7, 4.8 | 4.8, 4.9, 4.7 | 47, 51, 45 | 77, 78, 71 | 21, 58, 23 | 20, 21, 19 |
|  | first | 1.87, 2.1, 2.4 | 4, 3.9, 4.5 | 4.3, 4.2, 4.2 | 59, 56, 57 | 87, 76, 63 | 21, 23, 21 | 24, 26, 19 |
|  | 26db54b | 1.77, 1.98, 1.92 | 4.3, 4.6, 3.8 | 4.5, 4.6, 3.9 | 14, 16, 17 | 42, 48, 21 | 20, 26, 20 | 18, 54, 16 |
| `one-row` | ad2855b, first | 1.62, 1.33, 1.58 | 3.7, 3.3, 3.5 | 4, 3.6, 3.8 | 55, 49, 59 | 66, 68, 63 | 23, 22, 23 | 22, 22, 23 |
|  | ad2855b | 1.49, 1.54, 1.43 | 3.4, 3.6, 4.4 | 3.8, 4, 4.6 | 38, 40, 39 | 56, 55, 74 | 20, 21, 23 | 19, 21, 20 |
|  | 5e751ae, first | 1.67, 1.09, 1.47 | 4.1, 4.1, 4.2 | 4.3, 4.2, 4.2 | 49, 53, 62 | 75, 82, 66 | 23, 22, 22 | 21, 21, 22 |
|  | 5e751ae | 1.53, 1.43, 1.68 | 4.2, 4.1, 4.8 | 4.5, 4.3, 4.9 | 42, 37, 52 | 52, 58, 60 | 20, 20, 23 | 18, 20, 21 |
|  | first | 1.21, 1.19, 1.15 | 4.4, 4.3, 4.4 | 4.3, 4.4, 4.3 | 77, 56, 61 | 46, 48, 53 | 22, 23, 22 | 23, 22, 23 |
|  | 26db54b | 1.05, 1.18, 1.06 | 4.2, 5.3, 4.5 | 4.1, 4.9, 4.2 | 16, 21, 18 | 23, 21, 22 | 23, 22, 22 | 21, 22, 21 |
| `queue` | ad2855b, first | 2.2, 2.2, 2.3 | 0.76, 0.8, 0.78 | 0.69, 0.72, 0.71 | 44, 123, 34 | 87, 156, 55 | 20, 27, 26 | 23, 24, 24 |
|  | ad2855b | 2.2, 2.5, 2.6 | 0.78, 0.78, 0.87 | 0.73, 0.69, 0.83 | 66, 21, 35 | 54, 48, 58 | 96, 25, 29 | 23, 23, 30 |
|  | 5e751ae, first | 2.4, 2.1, 2.4 | 1.11, 1.1, 1.07 | 1.03, 1.2, 1.04 | 76, 65, 61 | 83, 68, 63 | 25, 27, 88 | 20, 25, 22 |
|  | 5e751ae | 2.4, 2.3, 2.9 | 1.01, 0.95, 1.17 | 1.08, 1.2, 1.16 | 74, 51, 34 | 69, 112, 84 | 20, 18, 21 | 21, 30, 22 |
|  | first | 1.6, 1.64, 1.72 | 0.95, 1.12, 1.04 | 0.94, 1.14, 1.18 | 58, 88, 57 | 69, 74, 88 | 23, 23, 28 | 70, 18, 25 |
|  | 26db54b | 1.49, 1.79, 1.75 | 0.99, 1.05, 0.95 | 1.14, 1.25, 1.02 | 66, 87, 134 | 128, 77, 69 | 21, 44, 93 | 24, 32, 21 |
| `scattered` | ad2855b, first | 2.3, 2.1, 2.3 | 2.7, 2.8, 2.7 | 2.6, 2.7, 2.9 | 58, 52, 50 | 59, 61, 84 | 17, 19, 21 | 14, 17, 19 |
|  | ad2855b | 2.2, 2, 2.5 | 2.7, 2.9, 2.9 | 2.7, 2.7, 2.8 | 37, 39, 47 | 45, 47, 45 | 14, 17, 17 | 15, 15, 17 |
|  | 5e751ae, first | 2.4, 2.2, 2.5 | 3.3, 3.5, 3.3 | 3.6, 3.3, 3.9 | 52, 55, 57 | 67, 80, 80 | 20, 18, 20 | 17, 15, 17 |
|  | 5e751ae | 2.1, 2.5, 2.6 | 4, 3.4, 3.9 | 3.4, 3.5, 3.7 | 37, 41, 36 | 59, 55, 52 | 20, 17, 18 | 15, 13, 18 |
|  | first | 2.1, 2.2, 1.96 | 3.3, 3.3, 2.9 | 3.2, 3.5, 3.2 | 58, 67, 55 | 49, 59, 56 | 19, 18, 18 | 18, 15, 16 |
|  | 26db54b | 1.79, 2, 1.75 | 3, 3.1, 3 | 2.9, 3.2, 3.2 | 12, 12, 13 | 18, 19, 18 | 12, 12, 14 | 21, 16, 16 |
| `subscriptions` | ad2855b, first | 2.5, 2.3, 2 | 3, 2.8, 2.8 | 2.9, 3.1, 3.2 | 57, 49, 60 | 61, 76, 78 | 21, 20, 17 | 21, 22, 23 |
|  | ad2855b | 2.2, 2.3, 2.4 | 3, 2.9, 3 | 3.2, 3.2, 3.1 | 42, 45, 35 | 73, 61, 51 | 14, 19, 16 | 17, 18, 16 |
|  | 5e751ae, first | 2.4, 2.5, 2.2 | 3.7, 3.9, 4.1 | 4, 4, 4.4 | 65, 63, 74 | 83, 88, 115 | 19, 23, 25 | 22, 21, 15 |
|  | 5e751ae | 2.5, 2.2, 2.4 | 4.1, 4.1, 4.3 | 3.9, 4.3, 4.5 | 59, 38, 58 | 52, 56, 80 | 20, 24, 23 | 15, 18, 17 |
|  | first | 1.94, 1.91, 2 | 3.3, 3.2, 3.3 | 3.3, 3.6, 3.2 | 66, 56, 62 | 61, 58, 57 | 24, 22, 23 | 18, 28, 18 |
|  | 26db54b | 1.71, 1.93, 1.77 | 3.4, 3.5, 3.3 | 3.4, 3.3, 3.3 | 13, 14, 12 | 20, 21, 22 | 15, 14, 14 | 13, 13, 16 |

## Scenarios

| Load | Build | First sync, CPU ms | Commit, CPU ms | Warm return, CPU ms | Cold return, CPU ms | First sync p99, ms | Warm p99, ms | Cold p99, ms | Unrelated tablet's worst wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `back-office` | ad2855b, first | 0.51, 0.59, 0.52 | 1.63, 1.72, 1.86 | 0.31, 0.36, 0.39 | 0.28, 0.32, 0.32 | 164, 171, 156 | 3, 18, 3 | 56, 54, 50 | 28, 16, 11 |
|  | ad2855b | 0.59, 0.6, 0.58 | 1.76, 1.79, 1.88 | 0.35, 0.36, 0.37 | 0.29, 0.29, 0.39 | 84, 83, 84 | 5, 3, 3 | 49, 46, 58 | 11, 11, 11 |
|  | 5e751ae, first | 0.63, 0.68, 0.65 | 1.45, 1.53, 1.68 | 0.42, 0.43, 0.49 | 0.48, 0.49, 0.56 | 142, 182, 206 | 2, 2, 3 | 63, 60, 70 | 10, 18, 25 |
|  | 5e751ae | 0.62, 0.64, 0.63 | 1.52, 1.8, 1.78 | 0.55, 0.49, 0.42 | 0.63, 0.5, 0.52 | 106, 69, 93 | 3, 3, 3 | 74, 64, 66 | 12, 21, 14 |
|  | first | 0.64, 0.67, 0.66 | 1.79, 1.76, 1.62 | 0.57, 0.55, 0.5 | 0.45, 0.5, 0.44 | 161, 180, 163 | 3, 27, 3 | 52, 55, 48 | 45, 71, 16 |
|  | a3a1a41 | 0.72, 0.74, 0.81 | 1.65, 1.86, 1.8 | 0.5, 0.55, 0.51 | 0.53, 0.54, 0.56 | 9, 7, 12 | 3, 4, 4 | 3, 3, 4 | 12, 14, 10 |
|  | 26db54b | 0.78, 0.74, 0.78 | 1.56, 1.73, 1.47 | 0.5, 0.53, 0.48 | 0.52, 0.43, 0.5 | 18, 17, 9 | 3, 3, 3 | 3, 3, 3 | 11, 12, 9 |
| `bulk-update` | ad2855b, first | 0.72, 0.72, 0.73 | 81, 88, 85 | 0.49, 0.45, 0.66 | 0.62, 0.73, 0.7 | 6, 12, 13 | 10, 7, 15 | 11, 14, 9 | 41, 57, 56 |
|  | ad2855b | 0.74, 0.67, 0.95 | 87, 93, 98 | 0.51, 0.65, 0.67 | 0.74, 0.66, 0.67 | 8, 10, 17 | 12, 4, 10 | 8, 8, 6 | 50, 46, 42 |
|  | 5e751ae, first | 0.92, 0.96, 0.92 | 76, 85, 88 | 0.74, 0.8, 0.92 | 1.05, 1.09, 1.69 | 11, 14, 8 | 5, 12, 11 | 18, 27, 41 | 44, 55, 64 |
|  | 5e751ae | 0.99, 1.03, 1.09 | 70, 78, 82 | 0.68, 0.74, 0.82 | 1.21, 1.23, 1.29 | 11, 9, 16 | 9, 8, 10 | 20, 20, 21 | 13, 19, 30 |
|  | first | 1.14, 1, 1.05 | 100, 88, 96 | 0.97, 0.83, 0.77 | 1.22, 1.24, 1.26 | 26, 12, 10 | 7, 9, 7 | 8, 12, 13 | 46, 56, 92 |
|  | a3a1a41 | 0.89, 1.09, 1.14 | 89, 93, 89 | 0.73, 0.94, 0.73 | 1.1, 1.46, 1.36 | 9, 12, 9 | 8, 22, 8 | 13, 13, 14 | 24, 16, 41 |
|  | 26db54b | 1.05, 1.12, 1.03 | 92, 87, 91 | 0.8, 0.9, 0.85 | 1.08, 0.88, 1.3 | 13, 12, 9 | 7, 9, 11 | 9, 11, 14 | 38, 35, 32 |
| `company-wide-grant` | ad2855b, first | 0.28, 0.28, 0.3 | 203, 219, 232 | 0.33, 0.3, 0.33 | 0.31, 0.3, 0.34 | 74, 83, 84 | 3, 3, 3 | 53, 38, 37 | 8, 26, 63 |
|  | ad2855b | 0.28, 0.28, 0.29 | 241, 213, 210 | 0.34, 0.33, 0.35 | 0.32, 0.3, 0.32 | 46, 50, 49 | 3, 3, 3 | 47, 46, 62 | 54, 31, 23 |
|  | 5e751ae, first | 0.38, 0.38, 0.47 | 95, 97, 122 | 0.5, 0.49, 0.57 | 0.49, 0.48, 0.56 | 103, 55, 80 | 3, 3, 3 | 60, 74, 77 | 9, 7, 19 |
|  | 5e751ae | 0.4, 0.45, 0.4 | 116, 108, 110 | 0.47, 0.48, 0.52 | 0.48, 0.54, 0.55 | 49, 48, 57 | 3, 5, 3 | 70, 57, 63 | 18, 9, 5 |
|  | first | 0.49, 0.42, 0.47 | 136, 108, 117 | 0.5, 0.43, 0.45 | 0.46, 0.41, 0.43 | 97, 78, 87 | 3, 2, 3 | 47, 53, 44 | 15, 56, 44 |
|  | a3a1a41 | 0.48, 0.48, 0.5 | 120, 130, 128 | 0.45, 0.58, 0.53 | 0.43, 0.56, 0.49 | 3, 3, 3 | 3, 3, 3 | 3, 3, 3 | 9, 9, 9 |
|  | 26db54b | 0.48, 0.54, 0.52 | 107, 125, 116 | 0.45, 0.42, 0.52 | 0.48, 0.41, 0.5 | 3, 3, 3 | 3, 3, 3 | 3, 2, 3 | 9, 22, 11 |
| `dispatchers` | ad2855b, first | 4.4, 4.7, 4.8 | 9.2, 9.3, 10 | 2.3, 2.3, 3.2 | 3.2, 2.9, 3.6 | 39, 47, 43 | 22, 16, 24 | 24, 27, 28 | 6, 18, 7 |
|  | ad2855b | 5.3, 4.6, 5.3 | 10, 9.9, 10 | 2.8, 3.3, 2.7 | 3.5, 3, 2.9 | 50, 36, 41 | 31, 24, 25 | 27, 24, 22 | 18, 9, 5 |
|  | 5e751ae, first | 5.2, 6.6, 6.1 | 2.9, 3.1, 3.3 | 3, 3.3, 3.2 | 4.9, 4.4, 4.1 | 45, 45, 49 | 20, 20, 23 | 37, 34, 33 | 3, 9, 14 |
|  | 5e751ae | 6, 5.8, 6.5 | 3.5, 3, 3.3 | 3.6, 3.3, 3 | 4.3, 4.5, 5 | 49, 45, 50 | 30, 23, 24 | 30, 33, 36 | 16, 10, 15 |
|  | first | 7.8, 8.1, 6.9 | 3.6, 3.8, 3.5 | 3.6, 3.2, 3.4 | 4.6, 4.6, 5 | 86, 84, 70 | 22, 24, 21 | 29, 62, 28 | 57, 21, 47 |
|  | a3a1a41 | 6.8, 7.5, 6.7 | 3.6, 3.8, 3.8 | 3.8, 4, 4.1 | 4.5, 5.4, 5.2 | 58, 49, 57 | 21, 34, 26 | 28, 34, 28 | 7, 15, 7 |
|  | 26db54b | 7, 6.3, 7.3 | 3.2, 3.1, 3.5 | 3.9, 3, 3.7 | 4.5, 4.2, 6.2 | 45, 48, 55 | 25, 18, 23 | 28, 21, 37 | 8, 3, 16 |
| `encrypted-vault` | ad2855b, first | 0.75, 0.68, 0.76 | 3.2, 3.4, 3.3 | 0.35, 0.3, 0.35 | 0.41, 0.46, 0.48 | 164, 91, 112 | 3, 3, 4 | 56, 46, 48 | 24, 12, 20 |
|  | ad2855b | 0.66, 0.73, 0.71 | 3.1, 3.2, 3.3 | 0.31, 0.36, 0.37 | 0.47, 0.46, 0.46 | 73, 82, 108 | 3, 4, 3 | 59, 47, 46 | 18, 23, 12 |
|  | 5e751ae, first | 0.89, 0.96, 0.94 | 3.4, 3.3, 3.7 | 0.48, 0.37, 0.43 | 0.67, 0.7, 0.68 | 168, 86, 123 | 3, 3, 3 | 55, 68, 70 | 14, 25, 25 |
|  | 5e751ae | 1, 0.95, 0.88 | 3.7, 3.6, 3.2 | 0.46, 0.47, 0.46 | 0.72, 0.69, 0.71 | 98, 55, 69 | 3, 3, 3 | 67, 58, 67 | 16, 18, 36 |
|  | first | 0.92, 0.94, 0.88 | 3.9, 3.5, 3.9 | 0.51, 0.52, 0.48 | 0.47, 0.67, 0.4 | 113, 130, 105 | 3, 3, 3 | 51, 66, 50 | 131, 136, 116 |
|  | a3a1a41 | 1.16, 1.06, 1.18 | 3.2, 4.2, 3.3 | 0.49, 0.78, 0.48 | 0.65, 0.5, 0.66 | 15, 10, 14 | 3, 7, 4 | 4, 3, 4 | 132, 131, 117 |
|  | 26db54b | 1.18, 1.16, 1.2 | 3.1, 3.6, 3.7 | 0.56, 0.52, 0.54 | 0.44, 0.41, 0.43 | 10, 14, 16 | 3, 4, 3 | 3, 3, 3 | 121, 124, 151 |
| `folder-tree` | ad2855b, first | 8.2, 7, 8.4 | 22, 22, 20 | 6.4, 5.5, 6 | 5.5, 7.6, 6.8 | 47, 42, 49 | 26, 34, 25 | 28, 33, 31 | 12, 14, 12 |
|  | ad2855b | 7.2, 7.4, 8 | 22, 23, 23 | 6.7, 6.6, 7.8 | 8.6, 5.8, 7.4 | 46, 45, 48 | 33, 27, 37 | 41, 31, 41 | 15, 13, 14 |
|  | 5e751ae, first | 10, 10, 13 | 2.8, 3.4, 3.1 | 8.3, 8.8, 8.8 | 11, 12, 10 | 51, 54, 65 | 31, 39, 34 | 48, 41, 36 | 9, 17, 21 |
|  | 5e751ae | 11, 12, 9.6 | 3, 3.2, 3.4 | 8.5, 11, 8.3 | 8.2, 11, 11 | 52, 50, 38 | 27, 31, 28 | 41, 43, 45 | 19, 17, 4 |
|  | first | 13, 12, 13 | 3.5, 3.5, 3.4 | 8.8, 7.8, 7.6 | 9.1, 9.9, 9 | 54, 84, 98 | 25, 25, 31 | 32, 31, 34 | 25, 9, 58 |
|  | a3a1a41 | 11, 14, 14 | 3.5, 3.7, 4 | 7.6, 9.9, 12 | 12, 12, 12 | 47, 53, 59 | 29, 29, 36 | 35, 43, 35 | 7, 13, 7 |
|  | 26db54b | 12, 11, 13 | 3.3, 3.3, 3.2 | 9.4, 9.5, 9.3 | 11, 9.5, 13 | 55, 47, 62 | 28, 34, 33 | 38, 30, 48 | 16, 20, 3 |
| `hot-row` | ad2855b, first | 6.4, 8, 8.1 | 1.25, 1.07, 1.11 | 0.3, 0.22, 0.47 | 0.38, 0.25, 0.31 | 134, 133, 149 | 1, 1, 2 | 2, 2, 2 | 18, 24, 19 |
|  | ad2855b | 8.5, 8.4, 7.4 | 1.17, 1.21, 1.29 | 0.31, 0.27, 0.58 | 0.35, 0.3, 0.3 | 161, 159, 172 | 2, 2, 2 | 2, 2, 2 | 15, 22, 18 |
|  | 5e751ae, first | 9.5, 13, 10 | 1.02, 1.04, 1.2 | 0.5, 0.76, 0.48 | 1.32, 1.25, 1.18 | 162, 140, 144 | 2, 2, 2 | 11, 10, 9 | 20, 19, 18 |
|  | 5e751ae | 14, 10, 13 | 1, 1.07, 1.05 | 0.45, 1.45, 0.59 | 1.33, 1.18, 1.44 | 179, 126, 167 | 2, 3, 2 | 9, 11, 13 | 15, 9, 16 |
|  | first | 7.9, 8.8, 8.2 | 1.23, 1.26, 1.14 | 0.41, 0.4, 1.68 | 0.6, 0.63, 0.59 | 185, 221, 121 | 2, 2, 2 | 2, 3, 2 | 7, 44, 10 |
|  | a3a1a41 | 9.9, 11, 10 | 1.15, 1.33, 1.28 | 0.57, 0.53, 0.66 | 0.56, 1.07, 0.61 | 146, 178, 158 | 5, 2, 2 | 2, 3, 2 | 12, 18, 17 |
|  | 26db54b | 9, 8.4, 10 | 1.14, 1.18, 1.17 | 0.78, 0.4, 0.74 | 0.57, 0.54, 0.63 | 153, 155, 132 | 2, 2, 1 | 2, 1, 2 | 10, 21, 9 |
| `kiosks` | ad2855b, first | 0.18, 0.17, 0.17 | 46, 45, 51 | 0.18, 0.19, 0.19 | 0.15, 0.15, 0.17 | 154, 120, 81 | 2, 2, 2 | 46, 49, 55 | 8, 17, 20 |
|  | ad2855b | 0.16, 0.15, 0.17 | 53, 47, 49 | 0.21, 0.18, 0.19 | 0.19, 0.17, 0.19 | 50, 51, 68 | 3, 2, 2 | 44, 60, 50 | 9, 5, 11 |
|  | 5e751ae, first | 0.29, 0.28, 0.28 | 57, 45, 52 | 0.32, 0.32, 0.28 | 0.43, 0.42, 0.44 | 63, 127, 123 | 3, 3, 3 | 52, 45, 63 | 10, 15, 10 |
|  | 5e751ae | 0.28, 0.28, 0.29 | 51, 49, 47 | 0.31, 0.31, 0.33 | 0.37, 0.42, 0.42 | 52, 51, 60 | 2, 2, 3 | 50, 69, 61 | 9, 9, 7 |
|  | first | 0.31, 0.28, 0.27 | 59, 58, 57 | 0.29, 0.29, 0.25 | 0.24, 0.25, 0.24 | 81, 92, 79 | 2, 3, 2 | 48, 45, 48 | 49, 19, 8 |
|  | a3a1a41 | 0.34, 0.32, 0.37 | 63, 61, 63 | 0.26, 0.3, 0.28 | 0.25, 0.32, 0.33 | 3, 2, 3 | 2, 3, 2 | 2, 2, 3 | 8, 15, 9 |
|  | 26db54b | 0.33, 0.31, 0.31 | 52, 56, 56 | 0.26, 0.26, 0.26 | 0.24, 0.25, 0.26 | 3, 3, 3 | 2, 2, 2 | 2, 2, 2 | 15, 10, 15 |
| `large-lookup` | ad2855b, first | 17, 18, 18 | 57, 57, 58 | 16, 16, 15 | 15, 16, 15 | 2179, 2326, 2326 | 1892, 1785, 1769 | 1703, 1949, 1785 | 1975, 1510, 1793 |
|  | ad2855b | 20, 18, 18 | 59, 58, 59 | 16, 17, 16 | 18, 18, 17 | 2572, 2408, 2359 | 1802, 2007, 1785 | 2179, 2129, 1966 | 1885, 1719, 1907 |
|  | 5e751ae, first | 0.47, 0.44, 0.46 | 1.47, 1.4, 1.67 | 0.52, 0.54, 0.51 | 0.51, 0.53, 0.51 | 136, 152, 148 | 36, 34, 32 | 61, 69, 61 | 8, 8, 11 |
|  | 5e751ae | 0.5, 0.56, 0.54 | 1.76, 1.84, 1.79 | 0.63, 0.49, 0.6 | 0.62, 0.51, 0.63 | 67, 60, 49 | 55, 42, 52 | 72, 74, 80 | 13, 7, 11 |
|  | first | 0.42, 0.45, 0.39 | 1.75, 1.82, 1.59 | 0.51, 0.54, 0.46 | 0.38, 0.44, 0.38 | 140, 107, 132 | 35, 46, 33 | 50, 61, 67 | 11, 5, 8 |
|  | a3a1a41 | 0.54, 0.58, 0.59 | 1.59, 2, 1.71 | 0.49, 0.53, 0.52 | 0.44, 0.51, 0.52 | 39, 56, 44 | 31, 44, 40 | 48, 73, 71 | 9, 8, 9 |
|  | 26db54b | 0.48, 0.61, 0.6 | 1.62, 1.82, 1.57 | 0.48, 0.46, 0.5 | 0.45, 0.39, 0.45 | 38, 45, 55 | 44, 31, 33 | 59, 49, 66 | 6, 4, 11 |
| `long-token` | ad2855b, first | 1.88, 2, 1.88 | 3.5, 3.6, 3.6 | 1.22, 1.19, 1.18 | 1.37, 1.53, 1.47 | 94, 111, 101 | 46, 51, 44 | 54, 67, 78 | 11, 10, 6 |
|  | ad2855b | 2, 1.8, 1.86 | 4.1, 3.9, 3.7 | 1.45, 1.18, 1.38 | 1.41, 1.23, 1.6 | 108, 86, 92 | 52, 50, 44 | 75, 68, 84 | 5, 12, 16 |
|  | 5e751ae, first | 2.3, 2, 2.1 | 3.5, 3.7, 3.4 | 1.52, 1.69, 1.34 | 2, 2.3, 1.82 | 106, 121, 127 | 48, 48, 39 | 83, 83, 80 | 8, 6, 7 |
|  | 5e751ae | 2.2, 2.4, 2.3 | 3.5, 3.7, 4 | 1.44, 1.71, 1.56 | 2.4, 2.2, 2.2 | 79, 99, 82 | 40, 47, 41 | 82, 86, 76 | 4, 17, 20 |
|  | first | 2.2, 2.6, 2.1 | 3.6, 3.6, 3.5 | 1.59, 1.99, 1.57 | 1.85, 1.95, 2 | 123, 111, 114 | 45, 48, 47 | 66, 80, 62 | 64, 10, 42 |
|  | a3a1a41 | 2.1, 2.9, 2.8 | 3.8, 4.3, 3.9 | 1.77, 2.1, 1.62 | 1.75, 2.5, 1.92 | 69, 98, 96 | 51, 49, 46 | 44, 68, 51 | 11, 9, 26 |
|  | 26db54b | 2.5, 2.2, 2.6 | 3.7, 3.3, 3.3 | 1.67, 1.73, 1.74 | 2.1, 1.49, 1.83 | 75, 72, 84 | 42, 46, 45 | 57, 47, 40 | 10, 3, 16 |
| `mailing-list` | ad2855b, first | 0.25, 0.26, 0.27 | 4.1, 4.9, 4.5 | 0.32, 0.37, 0.31 | 0.3, 0.31, 0.3 | 54, 46, 40 | 4, 5, 3 | 62, 58, 43 | 9, 7, 4 |
|  | ad2855b | 0.2, 0.23, 0.23 | 4.6, 4.3, 4.3 | 0.4, 0.41, 0.35 | 0.35, 0.38, 0.39 | 38, 31, 39 | 5, 5, 6 | 45, 54, 51 | 8, 5, 9 |
|  | 5e751ae, first | 0.39, 0.42, 0.38 | 3.9, 4, 4 | 0.47, 0.45, 0.45 | 0.85, 0.62, 0.75 | 48, 45, 40 | 3, 4, 5 | 55, 56, 58 | 6, 4, 9 |
|  | 5e751ae | 0.44, 0.44, 0.38 | 5, 4.3, 4.6 | 0.48, 0.47, 0.55 | 0.93, 0.66, 0.79 | 39, 37, 37 | 5, 3, 5 | 60, 48, 51 | 19, 9, 10 |
|  | first | 0.43, 0.4, 0.43 | 4.4, 4.6, 4.6 | 0.49, 0.52, 0.44 | 0.44, 0.39, 0.41 | 65, 62, 53 | 4, 4, 3 | 11, 37, 33 | 5, 5, 8 |
|  | a3a1a41 | 0.44, 0.47, 0.37 | 4.9, 5.2, 5.2 | 0.49, 0.45, 0.48 | 0.48, 0.49, 0.55 | 3, 2, 2 | 3, 3, 3 | 4, 5, 4 | 3, 10, 10 |
|  | 26db54b | 0.41, 0.39, 0.35 | 4, 4.7, 3.9 | 0.45, 0.45, 0.46 | 0.48, 0.47, 0.5 | 2, 3, 3 | 3, 3, 2 | 3, 4, 3 | 14, 3, 3 |
| `many-partitions` | ad2855b, first | 0.4, 0.38, 0.37 | 2.6, 2.4, 2.9 | 0.25, 0.2, 0.23 | 0.25, 0.22, 0.24 | 43, 27, 38 | 3, 3, 2 | 30, 21, 46 | 4, 8, 4 |
|  | ad2855b | 0.42, 0.38, 0.36 | 2.8, 2.6, 2.7 | 0.23, 0.27, 0.26 | 0.23, 0.25, 0.28 | 50, 48, 49 | 2, 3, 2 | 45, 42, 43 | 25, 12, 12 |
|  | 5e751ae, first | 0.59, 0.64, 0.64 | 2.5, 2.3, 2.4 | 0.33, 0.38, 0.34 | 0.58, 0.69, 0.61 | 49, 44, 44 | 2, 2, 2 | 30, 57, 43 | 6, 6, 12 |
|  | 5e751ae | 0.71, 0.53, 0.65 | 2.5, 2.5, 2.7 | 0.4, 0.3, 0.41 | 0.72, 0.72, 0.72 | 40, 62, 49 | 3, 2, 3 | 41, 46, 45 | 8, 9, 8 |
|  | first | 0.74, 0.59, 0.62 | 2.6, 2.7, 2.7 | 0.33, 0.38, 0.36 | 0.41, 0.44, 0.35 | 43, 37, 23 | 2, 3, 2 | 51, 44, 60 | 4, 11, 5 |
|  | a3a1a41 | 0.73, 0.82, 0.69 | 2.6, 3.2, 2.5 | 0.41, 0.52, 0.32 | 0.53, 0.65, 0.43 | 3, 8, 6 | 3, 3, 2 | 4, 3, 2 | 23, 14, 4 |
|  | 26db54b | 0.58, 0.63, 0.73 | 2.5, 2.4, 2.5 | 0.34, 0.31, 0.36 | 0.35, 0.34, 0.57 | 3, 4, 4 | 2, 2, 2 | 3, 3, 2 | 4, 3, 4 |
| `many-subscriptions` | ad2855b, first | 3.2, 2.7, 2.7 | 4, 4, 3.8 | 1.94, 2.2, 1.9 | 1.89, 2.3, 1.82 | 139, 109, 112 | 51, 61, 56 | 76, 86, 56 | 3, 14, 12 |
|  | ad2855b | 2.9, 2.4, 2.3 | 4.2, 4.4, 4.1 | 2.1, 2.2, 1.64 | 2.3, 2.3, 2.1 | 81, 77, 83 | 61, 59, 46 | 95, 82, 77 | 15, 8, 15 |
|  | 5e751ae, first | 2.4, 2.8, 3.1 | 3.8, 3.5, 3.8 | 2, 1.99, 2.1 | 2.9, 3.2, 2.7 | 107, 107, 113 | 51, 55, 60 | 101, 86, 83 | 7, 13, 14 |
|  | 5e751ae | 3.2, 2.8, 2.9 | 4.4, 4.2, 3.7 | 2.1, 2.4, 2.3 | 3.3, 3.2, 3.1 | 90, 77, 79 | 55, 60, 62 | 88, 84, 91 | 19, 40, 10 |
|  | first | 2.8, 2.8, 2.9 | 3.8, 3.9, 3.7 | 2.1, 2.7, 2.2 | 2.7, 2.7, 2.5 | 123, 112, 128 | 57, 51, 57 | 89, 91, 69 | 20, 14, 13 |
|  | a3a1a41 | 3.5, 3.6, 3 | 3.9, 4.6, 3.7 | 2.5, 2.8, 2.3 | 2.6, 3.5, 2.7 | 101, 104, 85 | 62, 74, 50 | 61, 70, 54 | 14, 42, 5 |
|  | 26db54b | 2.5, 2.9, 3 | 3.2, 3.4, 3.5 | 2.2, 2.2, 2.1 | 2.4, 2.1, 2.5 | 74, 80, 76 | 68, 55, 57 | 54, 56, 60 | 19, 14, 14 |
| `reorganisation` | ad2855b, first | 0.18, 0.18, 0.16 | 102, 107, 98 | 0.2, 0.21, 0.21 | 0.2, 0.19, 0.19 | 62, 62, 69 | 2, 2, 2 | 46, 45, 46 | 25, 49, 30 |
|  | ad2855b | 0.17, 0.21, 0.2 | 105, 117, 119 | 0.22, 0.22, 0.22 | 0.21, 0.21, 0.18 | 49, 41, 40 | 2, 2, 2 | 45, 62, 56 | 44, 44, 25 |
|  | 5e751ae, first | 0.26, 0.29, 0.29 | 114, 115, 117 | 0.31, 0.34, 0.36 | 0.41, 0.42, 0.43 | 74, 86, 86 | 2, 3, 3 | 66, 52, 51 | 15, 39, 19 |
|  | 5e751ae | 0.29, 0.28, 0.34 | 136, 132, 141 | 0.4, 0.34, 0.35 | 0.41, 0.48, 0.45 | 46, 44, 43 | 2, 4, 3 | 55, 59, 49 | 24, 28, 9 |
|  | first | 0.24, 0.26, 0.28 | 138, 151, 146 | 0.31, 0.31, 0.29 | 0.28, 0.3, 0.26 | 78, 90, 75 | 3, 3, 2 | 54, 65, 58 | 55, 46, 9 |
|  | a3a1a41 | 0.3, 0.33, 0.31 | 138, 173, 148 | 0.32, 0.32, 0.32 | 0.34, 0.39, 0.33 | 2, 3, 2 | 4, 2, 3 | 3, 3, 3 | 9, 22, 11 |
|  | 26db54b | 0.3, 0.27, 0.28 | 122, 122, 122 | 0.26, 0.3, 0.28 | 0.27, 0.29, 0.27 | 2, 2, 3 | 2, 2, 2 | 2, 2, 2 | 10, 16, 21 |
| `shared-documents` | ad2855b, first | 0.44, 0.48, 0.49 | 3.1, 2.9, 3.2 | 0.39, 0.47, 0.42 | 0.44, 0.43, 0.46 | 156, 205, 219 | 28, 13, 10 | 63, 83, 80 | 13, 16, 15 |
|  | ad2855b | 0.58, 0.55, 0.56 | 3.5, 3.5, 3.4 | 0.44, 0.5, 0.45 | 0.47, 0.54, 0.51 | 94, 144, 116 | 14, 14, 22 | 94, 96, 112 | 22, 24, 27 |
|  | 5e751ae, first | 0.54, 0.61, 0.56 | 3, 3.3, 3.2 | 0.65, 0.59, 0.74 | 0.64, 0.62, 0.61 | 205, 212, 206 | 30, 37, 33 | 81, 90, 76 | 21, 18, 10 |
|  | 5e751ae | 0.61, 0.56, 0.62 | 3.6, 3.6, 3.3 | 0.62, 0.7, 0.61 | 0.68, 0.68, 0.53 | 100, 97, 96 | 20, 26, 23 | 108, 71, 93 | 22, 15, 16 |
|  | first | 0.98, 1.11, 0.95 | 2.9, 3.2, 3.1 | 0.58, 0.52, 0.61 | 0.62, 0.81, 0.89 | 182, 276, 181 | 12, 11, 10 | 72, 49, 61 | 9, 26, 8 |
|  | a3a1a41 | 0.77, 0.97, 0.77 | 3.5, 3.3, 3.1 | 0.64, 0.7, 0.63 | 0.68, 0.96, 1.11 | 55, 32, 38 | 17, 20, 23 | 41, 38, 37 | 24, 60, 16 |
|  | 26db54b | 0.89, 0.74, 0.99 | 3.1, 2.5, 2.8 | 0.52, 0.59, 0.56 | 0.96, 1, 1.01 | 43, 41, 45 | 12, 15, 18 | 30, 19, 22 | 33, 53, 24 |
| `social-graph` | ad2855b, first | 0.56, 0.63, 0.56 | 2.4, 2.4, 2.1 | 0.51, 0.39, 0.42 | 0.53, 0.47, 0.46 | 176, 159, 136 | 13, 3, 4 | 60, 58, 55 | 26, 14, 17 |
|  | ad2855b | 0.68, 0.57, 0.64 | 2.6, 2.6, 2.6 | 0.5, 0.52, 0.53 | 0.5, 0.54, 0.46 | 59, 61, 75 | 4, 4, 4 | 68, 70, 66 | 25, 28, 10 |
|  | 5e751ae, first | 0.64, 0.66, 0.66 | 2.5, 2.6, 2.5 | 0.66, 0.66, 0.61 | 0.67, 0.78, 0.66 | 149, 204, 139 | 7, 17, 4 | 85, 76, 90 | 18, 24, 10 |
|  | 5e751ae | 0.74, 0.78, 0.68 | 2.5, 2.8, 2.6 | 0.65, 0.79, 0.76 | 0.73, 0.89, 0.73 | 92, 101, 67 | 4, 5, 4 | 75, 84, 82 | 26, 12, 13 |
|  | first | 0.64, 0.73, 0.73 | 2.6, 3, 2.8 | 0.59, 0.7, 0.61 | 0.6, 0.68, 0.59 | 153, 179, 167 | 3, 6, 4 | 63, 53, 57 | 21, 44, 87 |
|  | a3a1a41 | 0.88, 0.87, 0.89 | 2.7, 3, 2.8 | 0.72, 0.63, 0.69 | 0.7, 0.67, 0.71 | 14, 13, 21 | 5, 3, 4 | 26, 22, 29 | 67, 65, 92 |
|  | 26db54b | 0.86, 0.84, 0.84 | 2.3, 2.4, 2.6 | 0.61, 0.55, 0.62 | 0.67, 0.54, 0.72 | 8, 8, 10 | 4, 3, 3 | 34, 20, 29 | 10, 10, 11 |
| `team-chat` | ad2855b, first | 0.43, 0.46, 0.46 | 3.3, 3.8, 3.3 | 0.34, 0.44, 0.39 | 0.3, 0.32, 0.33 | 138, 180, 159 | 3, 4, 3 | 54, 60, 73 | 9, 18, 22 |
|  | ad2855b | 0.47, 0.55, 0.47 | 3.6, 3.9, 3.6 | 0.36, 0.41, 0.39 | 0.35, 0.38, 0.35 | 76, 80, 62 | 4, 23, 4 | 57, 51, 55 | 32, 18, 12 |
|  | 5e751ae, first | 0.56, 0.53, 0.53 | 2.9, 3.1, 3.2 | 0.48, 0.56, 0.54 | 0.53, 0.53, 0.6 | 105, 152, 162 | 3, 3, 3 | 80, 63, 74 | 74, 75, 76 |
|  | 5e751ae | 0.58, 0.52, 0.61 | 3.3, 3.4, 3.4 | 0.57, 0.59, 0.56 | 0.62, 0.64, 0.63 | 68, 92, 76 | 4, 4, 4 | 81, 68, 78 | 66, 65, 79 |
|  | first | 0.57, 0.6, 0.57 | 3.9, 4.1, 3.7 | 0.54, 0.53, 0.49 | 0.46, 0.46, 0.39 | 146, 130, 109 | 3, 3, 7 | 52, 75, 50 | 46, 44, 23 |
|  | a3a1a41 | 0.8, 0.74, 0.68 | 4, 4.2, 3.7 | 0.53, 0.59, 0.56 | 0.53, 0.59, 0.58 | 18, 11, 8 | 3, 4, 3 | 7, 11, 7 | 87, 11, 12 |
|  | 26db54b | 0.66, 0.62, 0.67 | 3.6, 3, 3.5 | 0.52, 0.46, 0.51 | 0.49, 0.48, 0.54 | 7, 7, 7 | 3, 3, 3 | 7, 4, 7 | 12, 15, 11 |
| `turnover` | ad2855b, first | 0.23, 0.22, 0.23 | 23, 23, 23 | 0.41, 1.66, 0.44 | 0.82, 0.87, 0.71 | 50, 40, 52 | 3, 4, 3 | 26, 10, 39 | 37, 36, 41 |
|  | ad2855b | 0.22, 0.27, 0.24 | 26, 27, 26 | 0.45, 1.15, 0.5 | 0.74, 0.9, 0.75 | 35, 32, 56 | 5, 5, 3 | 33, 8, 6 | 42, 48, 31 |
|  | 5e751ae, first | 0.41, 0.38, 0.37 | 24, 25, 25 | 0.75, 0.72, 0.81 | 1.66, 0.93, 1.98 | 57, 47, 46 | 3, 3, 5 | 57, 14, 35 | 25, 48, 34 |
|  | 5e751ae | 0.39, 0.39, 0.44 | 29, 28, 28 | 1.55, 1.56, 0.93 | 2.1, 1.95, 2.2 | 34, 37, 50 | 5, 30, 5 | 35, 30, 41 | 48, 39, 38 |
|  | first | 0.38, 0.41, 0.41 | 24, 27, 23 | 1.75, 1.26, 0.67 | 0.83, 1.3, 0.98 | 44, 53, 47 | 4, 5, 3 | 3, 11, 5 | 79, 133, 41 |
|  | a3a1a41 | 0.47, 0.49, 0.42 | 23, 24, 24 | 0.72, 0.97, 0.6 | 2.3, 1.56, 1.4 | 3, 3, 3 | 3, 4, 3 | 37, 15, 32 | 98, 85, 81 |
|  | 26db54b | 0.31, 0.36, 0.4 | 23, 22, 23 | 1.06, 0.98, 0.64 | 1.54, 1.42, 1.73 | 2, 3, 2 | 3, 3, 2 | 8, 14, 12 | 99, 29, 69 |
| `vehicle-tracking` | ad2855b, first | 0.19, 0.18, 0.19 | 7.8, 9.2, 9 | 0.2, 0.24, 0.23 | 0.2, 0.2, 0.21 | 154, 132, 152 | 7, 12, 8 | 63, 106, 75 | 8, 23, 18 |
|  | ad2855b | 0.22, 0.24, 0.21 | 9.2, 11, 9.1 | 0.23, 0.3, 0.25 | 0.22, 0.25, 0.26 | 89, 56, 62 | 7, 17, 15 | 90, 67, 51 | 23, 11, 23 |
|  | 5e751ae, first | 0.27, 0.31, 0.27 | 6.8, 8, 7.6 | 0.35, 0.37, 0.38 | 0.39, 0.44, 0.43 | 94, 79, 99 | 7, 9, 17 | 72, 83, 63 | 22, 24, 9 |
|  | 5e751ae | 0.3, 0.33, 0.3 | 8, 9, 7.5 | 0.38, 0.43, 0.33 | 0.43, 0.47, 0.35 | 55, 61, 54 | 16, 13, 15 | 87, 89, 80 | 10, 15, 13 |
|  | first | 0.3, 0.32, 0.28 | 10, 11, 10 | 0.41, 0.47, 0.44 | 0.4, 0.44, 0.36 | 78, 113, 173 | 14, 13, 8 | 77, 61, 63 | 9, 14, 61 |
|  | a3a1a41 | 0.41, 0.5, 0.43 | 9.7, 11, 11 | 0.41, 0.44, 0.43 | 0.46, 0.46, 0.44 | 9, 15, 12 | 20, 17, 10 | 17, 9, 10 | 8, 10, 10 |
|  | 26db54b | 0.4, 0.4, 0.39 | 8.8, 9.3, 9.5 | 0.41, 0.42, 0.42 | 0.48, 0.49, 0.46 | 6, 5, 8 | 9, 10, 15 | 23, 17, 11 | 13, 8, 12 |
| `wide-table` | ad2855b, first | 0.58, 0.63, 0.56 | 2.9, 3, 2.9 | 0.27, 0.24, 0.32 | 0.21, 0.23, 0.25 | 41, 54, 48 | 2, 3, 2 | 38, 39, 26 | 7, 21, 4 |
|  | ad2855b | 0.69, 0.76, 0.63 | 3.2, 3.5, 3.2 | 0.32, 0.31, 0.3 | 0.3, 0.23, 0.23 | 58, 65, 35 | 3, 3, 4 | 64, 46, 32 | 13, 5, 6 |
|  | 5e751ae, first | 0.7, 0.73, 0.71 | 2.5, 2.4, 2.6 | 0.39, 0.44, 0.4 | 0.49, 0.52, 0.59 | 51, 51, 42 | 3, 2, 3 | 37, 27, 32 | 8, 9, 7 |
|  | 5e751ae | 0.81, 0.71, 0.69 | 2.9, 3.2, 2.6 | 0.41, 0.5, 0.38 | 0.67, 0.67, 0.55 | 40, 49, 40 | 3, 5, 3 | 44, 41, 58 | 6, 15, 10 |
|  | first | 0.77, 0.88, 0.77 | 2.8, 3.2, 3 | 0.45, 0.45, 0.41 | 0.43, 0.48, 0.4 | 27, 50, 41 | 3, 2, 3 | 35, 42, 44 | 3, 11, 4 |
|  | a3a1a41 | 0.76, 1.01, 0.76 | 3, 3, 2.9 | 0.5, 0.52, 0.44 | 0.48, 0.55, 0.39 | 12, 19, 7 | 3, 2, 2 | 3, 3, 2 | 6, 10, 9 |
|  | 26db54b | 0.79, 0.82, 0.77 | 2.4, 2.4, 2.7 | 0.41, 0.48, 0.48 | 0.42, 0.42, 0.42 | 6, 5, 19 | 3, 4, 3 | 3, 2, 3 | 9, 7, 4 |
