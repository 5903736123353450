package clients

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/iso20022/isotest"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

var (
	benchmarkFormats  = flag.String("formats", "clear,private,pain", "the files of BenchmarkFiles")
	benchmarkCommands = flag.String("commands", "sign,again,accept,export,return", "the commands of BenchmarkFiles; each needs sign, and the last two need accept")
)

// writeRows writes a file without holding it in memory, which would count towards each command's peak.
func writeRows(b *testing.B, path, header, footer string, formatRow func(row int) string) {
	file := assert.RequireValue(os.Create(path))
	output := bufio.NewWriter(file)
	fmt.Fprint(output, header)
	for row := range *benchmarkRowCount {
		fmt.Fprint(output, formatRow(row))
	}
	fmt.Fprint(output, footer)
	assert.RequireNoError(b, output.Flush())
	assert.RequireNoError(b, file.Close())
}

// splitDocument returns what precedes and follows the only transaction of document, whose text is "@".
func splitDocument(document string) (header, footer string) {
	header, footer, _ = strings.Cut(strings.NewReplacer("<NbOfTxs>1<", fmt.Sprint("<NbOfTxs>", *benchmarkRowCount, "<"), "<CtrlSum></CtrlSum>", "").Replace(document), "@")
	return header, footer
}

func formatAmount(row int) string { return fmt.Sprintf("%d.%02d", 1+row*7919%900, row%100) }

// formatEndToEndID has a fixed width, since a return is ambiguous if its ID is the start of another with the same account and amount.
func formatEndToEndID(prefix string, row int) string { return fmt.Sprintf("%s%08d", prefix, row) }

// writePayouts returns the options that the file needs.
func writePayouts(b *testing.B, path, format, prefix string) (options []string) {
	if format == "pain" {
		header, footer := splitDocument(isotest.FormatInitiation("", "@"))
		writeRows(b, path, header, footer, func(row int) string { return isotest.FormatTransfer(formatEndToEndID(prefix, row), formatAmount(row)) })
		return []string{"--key", "key-0"}
	}
	columns, values := "", ""
	if format == "private" {
		columns, values = ",scheme,debtor_name,debtor_account", ",sepa,Purlane,"+isotest.DebtorIBAN
	}
	keys := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, benchmarkKeyCount-1)
	writeRows(b, path, "request_id,key_id,amount,currency,beneficiary,reference,account,executing_bank"+columns+"\n", "", func(row int) string {
		return fmt.Sprintf("%s%d,key-%d,%s,EUR,José Núñez,Fish & chips,%s,%s%s\n", prefix, row, keys.Uint64(), formatAmount(row), isotest.CreditorIBAN, isotest.Bank, values)
	})
	return nil
}

// BenchmarkFiles takes the same payouts through the commands as a CSV file, as one with a scheme and
// as pain.001. It logs each command's time and peak memory. The order of the formats alternates.
func BenchmarkFiles(b *testing.B) {
	directory := b.TempDir()
	manifest := cluster.Start(b, devnet.Options{KeyCount: benchmarkKeyCount}).Manifest
	assert.RequireNoError(b, os.WriteFile(filepath.Join(directory, "keys.txt"), fmt.Appendf(nil, "key-{0..%d} debits %s", benchmarkKeyCount-1, isotest.DebtorIBAN), 0o600))
	formats := strings.Split(*benchmarkFormats, ",")
	for iteration := 0; b.Loop(); iteration++ {
		for _, format := range formats {
			prefix, report := fmt.Sprintf("%s-%d-", format, iteration), format
			measureCommand := func(label, script string, arguments ...string) {
				if !slices.Contains(strings.Split(*benchmarkCommands, ","), label) {
					return
				}
				command := cluster.Command{Arguments: append([]string{"sh", "-c", script, cluster.GetBinary(b)}, arguments...), Directory: directory}
				startedAt := time.Now()
				result := command.Run(b)
				if result.ExitCode != 0 {
					b.Fatalf("%s: exit code %d\n%.4000s", label, result.ExitCode, result.Stderr)
				}
				report += fmt.Sprintf(", %s %.1f s %d MiB", label, time.Since(startedAt).Seconds(), result.PeakMemoryKiB>>10)
			}
			options := writePayouts(b, filepath.Join(directory, "payouts"), format, prefix)
			options = append(options, "--gateway", manifest.Gateway.URL, "--token-file", manifest.Gateway.TokenFile, "--policy", manifest.PolicyFile)
			measureCommand("sign", `exec "$0" sign --out receipts payouts "$@"`, options...)
			measureCommand("again", `exec "$0" sign --out receipts payouts "$@"`, options...)
			measureCommand("accept", `"$0" bank init --state ledger --policy "$1" --bank "$2" --keys keys.txt --no-earlier-payments &&
				exec "$0" bank accept --state ledger --last-batch 0 receipts`, manifest.PolicyFile, isotest.Bank)
			if format == "pain" {
				measureCommand("export", `exec "$0" bank export --state ledger --batch 1 >exported`)
				header, footer := splitDocument(isotest.FormatReturns("@"))
				writeRows(b, filepath.Join(directory, "returns"), header, footer, func(row int) string {
					return isotest.FormatReturn("", formatEndToEndID(prefix, row), formatAmount(row))
				})
				measureCommand("return", `exec "$0" bank return --state ledger --last-batch 0 --file returns >/dev/null`)
			}
			b.Log(report)
			for _, name := range []string{"receipts", "ledger"} {
				assert.RequireNoError(b, os.RemoveAll(filepath.Join(directory, name)))
			}
		}
		slices.Reverse(formats)
	}
}
