# Run in this directory: gnuplot signers.gnuplot
set terminal svg size 640,340 background "white"
set output "signers.svg"
set xlabel "SDK processes, each on its own 8-core machine"
set ylabel "thousand receipts a second"
set logscale x 2
set xrange [0.9:9]
set yrange [0:180]
set key bottom right
set grid
$rates << END
1 64 98 NaN
2 81 125 NaN
4 120 NaN 166
8 135 135 166
END
set datafile missing "NaN"
plot $rates using 1:2 with linespoints title "signer beside the replica, 30 ms RTT", \
  "" using 1:3 with linespoints title "one 4-core signer machine a party, 2 ms RTT", \
  "" using 1:4 with linespoints title "two such machines, 2 ms RTT"
